package org.vikela.core.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import java.util.stream.Collectors;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.RequestRejectedException;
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

  private final Kernel kernel;
  private final Membership membership;
  private final Messages messages;
  private final FileLibrary files;
  private final ReportLog log;
  private final ReferralLog referrals;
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
    referrals = new ReferralLog(kernel, membership, messages);
    log = new ReportLog(kernel, membership);
    log.setReportListener(referrals::addReport);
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
    ReportSource tally =
        new ReportSource(
            kernel,
            Report.toSubject(selfIndex, Report.REFERRALS_KIND),
            HOLDINGS_REPEAT_INTERVAL_COUNT,
            referrals::encodeOwnTally);
    relay =
        new ReportRelay(
            kernel, membership, sessions, discovery, log, List.of(health, holdings, tally));
    if (kernel.getPolicies().isEnabled(COPY_LIMIT)) {
      sessions.register(
          Channel.FLEET, session -> new FleetConversation(session, kernel.getClock(), relay));
      new ChangeWatcher(kernel, relay, holdings, () -> 0).start();
      new ChangeWatcher(kernel, relay, tally, referrals::getReuseMicros).start();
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
  public List<DeviceReport> listReports(int offset, int limit) {
    requireHeadquarters();
    List<DeviceReport> reports = new ArrayList<>();
    List<Member> members = membership.listMembers();
    for (int rank = offset; rank < Math.min(members.size(), offset + limit); rank++) {
      Member member = members.get(rank);
      if (member.isActiveDevice()) {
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

  /** As {@link #listReports}, for the referrals of active and withdrawn devices. */
  public List<MonthlyFigure.Source> listReferrals(int offset, int limit) {
    requireHeadquarters();
    List<Member> members = membership.listMembers();
    return members
        .subList(Math.min(offset, members.size()), Math.min(members.size(), offset + limit))
        .stream()
        .filter(member -> !member.isFacility())
        .map(member -> new MonthlyFigure.Source(member, referrals.findHistory(member)))
        .collect(Collectors.toList());
  }

  private void requireHeadquarters() {
    if (!relay.isHeadquarters(membership.getSelf())) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "fleet reports go to device '"
              + getHeadquarters().enrolment().deviceId()
              + "'; query that device, or select another with 'vikela program headquarters'");
    }
  }

  private DeviceHealth measureHealth() {
    double charge =
        kernel.getClock().getReading().remainingJoules()
            / kernel.getSettings().radio().budget().joules();
    return new DeviceHealth(
        kernel.getSettings().isMainsPowered()
            ? null
            : (int) (DeviceHealth.FULL_PERCENT * Math.max(0, Math.min(1, charge))),
        messages.summarizeOutbox(),
        messages.getStatistics().relayedCount(),
        RELEASE,
        membership.getVersion(),
        outageMicros,
        messages.listGatewayStatuses().stream()
            .map(GatewayHealth::summarize)
            .collect(Collectors.toList()));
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
