package org.vikela.runtime;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.StoreDamagedException;
import org.vikela.core.platform.StoreFullException;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.driver.DeviceUnavailableException;
import org.vikela.runtime.store.ContentEncrypter;

/** Runs a {@link ContentEncrypter} between a device's steps, until it ends or the device stops. */
final class ContentEncryptionTask {
  private static final Logger LOG = LoggerFactory.getLogger(ContentEncryptionTask.class);

  private ContentEncryptionTask() {}

  /** Starts a thread only if one batch does not finish the work. */
  static void startEncrypting(DeviceAccess device, ContentEncrypter encrypter) {
    if (!runBatch(device, encrypter)) {
      DaemonThreads.startThread(
          "content-encrypter",
          () -> {
            for (boolean ended = false; !ended; ) {
              ended = runBatch(device, encrypter);
            }
          });
    }
  }

  /** Returns whether the task has ended. */
  private static boolean runBatch(DeviceAccess device, ContentEncrypter encrypter) {
    try {
      return device.call(services -> encryptIfSpace(encrypter));
    } catch (StoreDamagedException e) {
      // The store has dropped the damaged row, so the next batch gets further.
      return false;
    } catch (DeviceUnavailableException | StoreFullException e) {
      return true;
    }
  }

  /** The device would evict files to repeat an action that finds the disk full. */
  private static boolean encryptIfSpace(ContentEncrypter encrypter) {
    try {
      return encrypter.encryptBatch();
    } catch (StoreFullException e) {
      LOG.warn("The disk is full, so files of an earlier release are encrypted at a later start");
      return true;
    }
  }
}
