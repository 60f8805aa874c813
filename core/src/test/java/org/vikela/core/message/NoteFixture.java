package org.vikela.core.message;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.vikela.core.Internals;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/** A sender, three carriers and a destination that route by Spray and Wait. */
abstract class NoteFixture {
  static final int COPY_LIMIT = 8;
  static final DeviceSettings SETTINGS =
      TestSettings.create(TestSettings.SPRAY_AND_WAIT, COPY_LIMIT);

  final TestNetwork network = new TestNetwork(1, 5, SETTINGS);
  final TestDevice sender = network.getDevice(0);
  final TestDevice carrier = network.getDevice(1);
  final TestDevice secondCarrier = network.getDevice(2);
  final TestDevice thirdCarrier = network.getDevice(3);
  final TestDevice destination = network.getDevice(4);

  /** Sends a routine note from the sender to the destination, and returns its id. */
  long sendNote(String text) {
    return TestApp.sendNote(sender, destination, text);
  }

  long sendNote(String text, long ttlMicros) {
    return TestApp.sendNote(sender, destination, text, Priority.ROUTINE, ttlMicros);
  }

  /** Sends a note whose spare tokens are then destroyed, so that only the sender can deliver it. */
  long sendNoteWithoutSpareTokens(String text, long ttlMicros) {
    long messageId = sendNote(text, ttlMicros);
    while (TestApp.getTokenCount(sender, messageId) > 1) {
      network.runSessions(sender, thirdCarrier);
      restoreAndBoot(thirdCarrier, new MemoryStore());
    }
    return messageId;
  }

  /** Puts purges on flash, which otherwise wait for each device's next commit. */
  void commitDeferredWrites() {
    for (TestDevice device : network.getDevices()) {
      device.call(
          services -> {
            Internals.getKernel(services).getTransaction().requireCommit();
            return services;
          });
    }
  }

  void setCopyLimit(int copyLimit) {
    for (TestDevice device : network.getDevices()) {
      device.setSettings(TestSettings.create(TestSettings.SPRAY_AND_WAIT, copyLimit));
      device.boot();
    }
  }

  int countTokens(long messageId) {
    return network.getDevices().stream()
        .mapToInt(device -> TestApp.getTokenCount(device, messageId))
        .sum();
  }

  /** Returns a list that collects the committed events of {@code type} from now on. */
  <T> List<T> recordEvents(Class<T> type) {
    List<T> events = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onCommit(TestDevice device, WriteBatch batch) {
            batch.events().stream().filter(type::isInstance).map(type::cast).forEach(events::add);
          }
        });
    return events;
  }

  /** Returns a list that collects the frames that are sent to {@code device} from now on. */
  List<Frame> recordFramesTo(TestDevice device) {
    List<Frame> frames = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onFrameSent(TestDevice source, TestDevice receiver, Frame frame) {
            if (receiver.equals(device)) {
              frames.add(frame);
            }
          }
        });
    return frames;
  }

  static void restoreAndBoot(TestDevice device, MemoryStore snapshot) {
    device.restoreDisk(snapshot);
    device.boot();
  }

  /** Restarts {@code device} with its rows of {@code table} replaced by {@code mapper}. */
  static void rewriteRows(TestDevice device, Table table, UnaryOperator<byte[]> mapper) {
    MemoryStore edited = device.getStore().takeSnapshot();
    List<WriteBatch.Write> writes = new ArrayList<>();
    edited.scan(
        table, (key, row) -> writes.add(new WriteBatch.Write(table, key, mapper.apply(row))));
    edited.commit(new WriteBatch(writes, List.of()));
    restoreAndBoot(device, edited);
  }

  /** Returns an action that restores the present store and counter, and boots the device. */
  static Runnable backUpWithCounter(TestDevice device) {
    MemoryStore snapshot = device.getStore().takeSnapshot();
    long counter = device.getCounter().read();
    return () -> {
      device.getCounter().write(counter);
      restoreAndBoot(device, snapshot);
    };
  }
}
