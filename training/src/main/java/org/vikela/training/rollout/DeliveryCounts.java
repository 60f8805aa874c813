package org.vikela.training.rollout;

import java.util.List;
import java.util.stream.Stream;
import org.vikela.core.routing.score.Scorer;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;

/** How many scored urgent notes arrive in time, beside flooding. The order of notes is ignored. */
public record DeliveryCounts(
    int dayCount, int floodDayCount, int horizonCount, int floodHorizonCount) {
  public static final DeliveryCounts NONE = new DeliveryCounts(0, 0, 0, 0);

  public static DeliveryCounts routeUrgentNotes(MeetingLog log, Scorer scorer) {
    Scenario scenario = log.getScenario();
    Stream<Note> scored =
        scenario.notes().stream()
            .filter(
                note ->
                    note.urgent()
                        && scenario.header().isScored(note.timeMicros(), note.expiryMicros()));
    DeliveryCounts total = NONE;
    for (List<Note> notes : DestinationWindow.groupNotes(scored)) {
      DestinationWindow window = new DestinationWindow(log, scorer, notes);
      Rollout rollout = new Rollout(window);
      for (Note note : notes) {
        int flood = rollout.startNote(note, Rollout.TOKEN_COUNT);
        if (flood != DestinationWindow.NEVER) {
          int arrival = rollout.runUntilDelivery();
          total =
              total.addCounts(
                  new DeliveryCounts(
                      window.computeDelayHours(note, arrival) <= 24 ? 1 : 0,
                      window.computeDelayHours(note, flood) <= 24 ? 1 : 0,
                      arrival == DestinationWindow.NEVER ? 0 : 1,
                      1));
        }
      }
    }
    return total;
  }

  public DeliveryCounts addCounts(DeliveryCounts other) {
    return new DeliveryCounts(
        dayCount + other.dayCount,
        floodDayCount + other.floodDayCount,
        horizonCount + other.horizonCount,
        floodHorizonCount + other.floodHorizonCount);
  }

  public double getDayRatio() {
    return (double) dayCount / floodDayCount;
  }

  public double getHorizonRatio() {
    return (double) horizonCount / floodHorizonCount;
  }
}
