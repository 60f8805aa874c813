package org.vikela.android;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.os.UserManager;

/**
 * Asks the user to unlock the phone after a boot. Until then, the store and keys are unreadable, so
 * this class must not create the {@link Handset}.
 */
public final class LockedBootReceiver extends BroadcastReceiver {
  @Override
  public void onReceive(Context context, Intent intent) {
    if (!context.getSystemService(UserManager.class).isUserUnlocked()
        && OutageMonitor.hasScreenLock(context)
        && OutageMonitor.hasHeartbeat(context)) {
      new Notifications(context).showUnlockRequest();
    }
  }
}
