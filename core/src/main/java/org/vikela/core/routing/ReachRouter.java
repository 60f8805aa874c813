package org.vikela.core.routing;

import java.util.function.IntUnaryOperator;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.routing.reach.CarrierProfile;
import org.vikela.core.routing.reach.LocalDevice;
import org.vikela.core.routing.reach.MeetingHistory;
import org.vikela.core.routing.reach.ReachEstimator;
import org.vikela.core.routing.split.AgePolicy;
import org.vikela.core.wire.ByteWriter;

/** The default router: it learns each peer's daily habits, and forwards by the resulting reach. */
final class ReachRouter implements Router {
  private static final Table HABITS = new Table(55, "peer_habit");

  private final DeviceClock clock;
  private final Membership membership;

  private final BusyDestinationDetector busyDetector;
  private final ReachEstimator estimator;
  private final ReachRoute.Context routeContext;

  ReachRouter(Kernel kernel, Membership membership) {
    this.membership = membership;
    clock = kernel.getClock();

    busyDetector = new BusyDestinationDetector(kernel.getTransaction());

    estimator =
        new ReachEstimator(ReachEstimator.Settings.DEFAULT, loadHistory(kernel.getTransaction()));
    routeContext =
        new ReachRoute.Context(
            membership,
            estimator,
            clock,
            new AgePolicy(0, 1, 1.3f, kernel.getSettings().routineCopyLimit()),
            true);
  }

  @Override
  public String getAdvertName() {
    return "reach";
  }

  @Override
  public AdvertHandler meetPeer(Member peer, int neighborCount, ByteWriter advert) {
    LocalDevice device = describeDevice();
    CarrierProfile ownProfile = estimator.createProfile(device, peer);
    ownProfile.write(advert);
    return message -> {
      CarrierProfile peerProfile = CarrierProfile.read(peer, device.roster(), message);
      // Partners in a gathering say nothing about daily habits.
      boolean inCrowd = neighborCount >= 6;
      if (!inCrowd) {
        estimator.recordMeeting(device, peerProfile);
      }
      return new ReachRoute(routeContext, ownProfile, peerProfile, inCrowd);
    };
  }

  @Override
  public void onNoteReceived(int sender) {
    Member member = membership.findMember(sender);
    if (member != null && member.villageIndex() != membership.getSelf().villageIndex()) {
      busyDetector.recordForeignSender(sender, clock.getHabitMicros());
    }
  }

  @Override
  public IntUnaryOperator getReachCosts() {
    CarrierProfile profile = estimator.createProfile(describeDevice(), null);
    return destination -> profile.findRoute(membership.findMember(destination)).getCrowdCost();
  }

  private LocalDevice describeDevice() {
    long nowMicros = clock.getHabitMicros();
    return new LocalDevice(
        membership.getSelf(),
        membership.getBaseRoster(),
        busyDetector.isBusy(nowMicros),
        nowMicros);
  }

  /** Returns the stored habits; changes are saved with commits that happen anyway. */
  private static MeetingHistory loadHistory(Transaction transaction) {
    MeetingHistory history =
        new MeetingHistory(
            (peerIndex, row) ->
                transaction.writeDeferred(
                    HABITS, new ByteWriter(Integer.BYTES).writeInt(peerIndex).toByteArray(), row));
    transaction.getCommitted().scan(HABITS, (key, row) -> history.loadRow(row));
    return history;
  }
}
