package org.vikela.core.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Timers;
import org.vikela.core.message.Messages;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Sessions;

/** Reports this device's state to headquarters and, there, gives the app every device's report. */
public final class Fleet {
  /** The devices that may hold one report at a time. With 0, a device takes no part. */
  static final Parameter COPY_LIMIT =
      new Parameter("fleet.copy_limit", 8, 0, ReportBuffer.MAX_TOKEN_COUNT);

  public static final List<Parameter> PARAMETERS = List.of(COPY_LIMIT);

  private static final String RELEASE = readRelease();
  private static final int HOLDINGS_REPEAT_INTERVAL_COUNT = 8;
  private static final long HOLDINGS_CHECK_DELAY_MICROS = 2 * Micros.SECOND;

  private final Kernel kernel;
  private final Membership membership;
  private final Messages messages;
  private final FileLibrary files;
  private final ReportLog log;
  private final ReportRelay relay;
  private long outageMicros;

  public Fleet(
      Kernel kernel,
      Membership membership,
      Sessions sessions,
      Discovery discovery,
      Messages messages,
      FileLibrary files) {
    this.kernel = kernel;
    this.membership = membership;
    this.messages = messages;
    this.files = files;
    log = new ReportLog(kernel, membership);
    int selfIndex = membership.getSelf().index();
    ReportSource health =
        new ReportSource(
            kernel,
            Report.toSubject(selfIndex, Report.HEALTH_KIND),
            1,
            () -> measureHealth().encode());
    ReportSource holdings =
        new ReportSource(
            kernel,
            Report.toSubject(selfIndex, Report.HOLDINGS_KIND),
            HOLDINGS_REPEAT_INTERVAL_COUNT,
            () -> listHoldings().encode());
    relay =
        new ReportRelay(kernel, membership, sessions, discovery, log, List.of(health, holdings));
    if (kernel.getPolicies().isEnabled(COPY_LIMIT)) {
      sessions.register(
          Channel.FLEET, session -> new FleetConversation(session, kernel.getClock(), relay));
      dialWhenOutdated(holdings);
    }
  }

  /** Sets {@link DeviceHealth#outageMicros} for later reports. The device does not store it. */
  public void setOutageMicros(long outageMicros) {
    this.outageMicros = outageMicros;
  }

  public Member getHeadquarters() {
    return relay.resolveHeadquarters();
  }

  /**
   * Returns what is known of the active devices among {@code limit} roster indexes from {@code
   * firstIndex}.
   *
   * @throws RequestRejectedException unless this device is headquarters
   */
  public List<DeviceReport> listReports(int firstIndex, int limit) {
    if (!relay.isHeadquarters(membership.getSelf())) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "fleet reports go to device '"
              + getHeadquarters().enrolment().deviceId()
              + "'; query that device, or select another with 'vikela program headquarters'");
    }
    List<DeviceReport> reports = new ArrayList<>();
    for (int index = firstIndex; index < firstIndex + limit; index++) {
      Member member = membership.findMember(index);
      if (member != null && member.isActiveDevice()) {
        reports.add(
            relay.isHeadquarters(member)
                ? new DeviceReport(
                    member,
                    new DeviceReport.Observation(measureHealth(), Age.ZERO, 0, 0),
                    listHoldings())
                : log.readReport(member));
      }
    }
    return reports;
  }

  /** Opening an alert starts no session, so the change would wait for the next one. */
  private void dialWhenOutdated(ReportSource source) {
    Timers.Timer timer =
        kernel
            .getTimers()
            .createTimer(
                () -> {
                  if (source.isOutdated()) {
                    relay.dialNextHop();
                  }
                });
    kernel.addCommitListener(
        () -> {
          if (!timer.isScheduled() && relay.canDialNextHop()) {
            timer.scheduleAfter(HOLDINGS_CHECK_DELAY_MICROS);
          }
        });
  }

  private DeviceHealth measureHealth() {
    double charge =
        kernel.getClock().getReading().remainingJoules()
            / kernel.getSettings().radio().budget().joules();
    return new DeviceHealth(
        ReportSource.isMainsPowered(kernel)
            ? null
            : (int) (DeviceHealth.FULL_PERCENT * Math.max(0, Math.min(1, charge))),
        messages.summarizeOutbox(),
        messages.getStatistics().relayedCount(),
        RELEASE,
        membership.getVersion(),
        outageMicros);
  }

  private Holdings listHoldings() {
    return Holdings.fromItems(files.listAssignedItems());
  }

  private static String readRelease() {
    try (Scanner scanner =
        new Scanner(
            Objects.requireNonNull(
                Fleet.class.getResourceAsStream("/org/vikela/core/fleet/release.txt")),
            "UTF-8")) {
      return scanner.next();
    }
  }
}
