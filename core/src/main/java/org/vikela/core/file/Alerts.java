package org.vikela.core.file;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.local.AlertInbox;
import org.vikela.core.file.local.CatalogEditor;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.transfer.FileProtocol;
import org.vikela.core.kernel.DeviceClock;

/** The app's interface to alerts. A refused call throws a {@code RequestRejectedException}. */
public final class Alerts {
  private final CatalogEditor editor;
  private final AlertInbox inbox;
  private final FileProtocol protocol;
  private final DeviceClock clock;

  Alerts(CatalogEditor editor, AlertInbox inbox, FileProtocol protocol, DeviceClock clock) {
    this.editor = editor;
    this.inbox = inbox;
    this.protocol = protocol;
    this.clock = clock;
  }

  /** Returns this device's alerts, and on a publisher all others too, the latest first. */
  public List<Alert> listAlerts() {
    return inbox.listAlerts();
  }

  /** Returns this device's alerts that are neither opened nor expired, the latest first. */
  public List<Alert> listUnopenedAlerts() {
    return inbox.listUnopenedAlerts();
  }

  /** Records that the host has notified the user. */
  public Alert markRung(long id) {
    return inbox.markRung(id);
  }

  /** Records that the user has seen the text, which then does not ring. */
  public Alert markOpened(long id) {
    return inbox.markOpened(id);
  }

  /** Sends {@code text} to each device of {@code audience} that it reaches in {@code ttlMicros}. */
  public Alert sendAlert(String text, Audience audience, long ttlMicros) {
    return sendAlert(text, audience, ttlMicros, 0, null);
  }

  /**
   * Sends an alert that expires {@code extensionMicros} later than requested, unless this device
   * has sent it with the same {@code idempotencyKey}. A repeat may have another extension.
   */
  public Alert sendAlert(
      String text,
      Audience audience,
      long ttlMicros,
      long extensionMicros,
      @Nullable String idempotencyKey) {
    long id =
        editor.sendAlert(
            text,
            audience,
            ttlMicros,
            extensionMicros,
            idempotencyKey,
            clock.getReading().wallMillis());
    protocol.announceChange();
    return inbox.getAlert(id);
  }

  /** Tells those who have the alert that it no longer applies; {@code reason} may be empty. */
  public Alert withdrawAlert(long id, String reason) {
    editor.withdrawAlert(id, reason);
    protocol.announceChange();
    return inbox.getAlert(id);
  }
}
