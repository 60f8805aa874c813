package org.vikela.android;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.vikela.android.fake.ThreadActivity;
import org.vikela.android.store.MemoryKeystore;
import org.vikela.android.store.WrappedKeyStorage;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.store.FileKeyStorage;

/** Uses loopback addresses and a Keystore in memory. Robolectric finds this class by its name. */
public class TestVikelaApplication extends VikelaApplication {
  public final MemoryKeystore keystore = new MemoryKeystore();
  public final List<InetSocketAddress> peers = new ArrayList<>();
  public int apiPort;
  final ThreadActivity threads = new ThreadActivity();
  private Handset handset;

  @Override
  public synchronized Handset getHandset() {
    if (handset == null) {
      FileKeyStorage files = new FileKeyStorage(getNoBackupFilesDir().toPath().resolve("keys"));
      LanSettings lan = new LanSettings(TestProgram.FREE_PORT, List.copyOf(peers));
      handset =
          new Handset(
              this, new Handset.Ports(new WrappedKeyStorage(files, keystore), lan, apiPort));
    }
    return handset;
  }

  /**
   * Discards what a process holds in its heap. Its threads must not write beside the next one's.
   */
  public void endProcess() {
    getHandset().close();
    threads.waitUntilIdle();
    synchronized (this) {
      handset = null;
    }
    setServiceRunning(false);
  }
}
