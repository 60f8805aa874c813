package org.vikela.android.radio;

import android.bluetooth.BluetoothGatt;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Runs a GATT connection's operations for one thread: each waits for the last one's callback. */
final class GattOperations {
  enum Kind {
    CONNECT,
    REQUEST_MTU,
    DISCOVER_SERVICES,
    SUBSCRIBE,
    SEND
  }

  private CompletableFuture<Integer> pendingStatus = new CompletableFuture<>();
  private @Nullable Kind pendingKind;
  private boolean closed;

  /**
   * Calls {@code starter}, which returns whether the platform accepted the operation, and waits.
   */
  void runOperation(Kind kind, PlatformCalls.Call<Boolean> starter) throws IOException {
    Future<Integer> result = registerOperation(kind);
    if (!PlatformCalls.callChecked(starter)) {
      throw new IOException("GATT operation " + kind + " was refused");
    }
    int status;
    try {
      status = PlatformCalls.waitForCallback(result);
    } catch (IOException e) {
      // The operation is still pending in the platform, which takes no other until its callback.
      abortOperations();
      throw e;
    }
    // A congested connection has queued the packet.
    if (status != BluetoothGatt.GATT_SUCCESS && status != BluetoothGatt.GATT_CONNECTION_CONGESTED) {
      throw new IOException("GATT operation " + kind + " failed with status " + status);
    }
  }

  /** Ignores a callback that no operation awaits, such as an MTU change that the peer started. */
  synchronized void completeOperation(Kind kind, int status) {
    if (kind == pendingKind) {
      pendingStatus.complete(status);
    }
  }

  /** Fails the pending operation and all later ones. */
  synchronized void abortOperations() {
    closed = true;
    pendingStatus.complete(BluetoothGatt.GATT_FAILURE);
  }

  private synchronized Future<Integer> registerOperation(Kind kind) throws IOException {
    if (closed) {
      throw new IOException("the GATT connection is closed");
    }
    pendingKind = kind;
    pendingStatus = new CompletableFuture<>();
    return pendingStatus;
  }
}
