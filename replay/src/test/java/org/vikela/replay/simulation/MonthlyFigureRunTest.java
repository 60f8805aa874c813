package org.vikela.replay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.vikela.core.fleet.MonthlyFigure;
import org.vikela.core.message.api.ReferralCounts;
import org.vikela.core.message.api.ReferralCounts.Counter;
import org.vikela.history.CommitEvent;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.handset.Handset;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.generate.Parameter;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.ScenarioGenerator;

/**
 * Compares headquarters' figure for a simulated January with the true times of the history. {@code
 * -Dmonthly.preset=WARD} runs a larger programme, and {@code -Dmonthly.seed} another seed.
 */
class MonthlyFigureRunTest {
  /** A run starts on 4 January. Its last days let the statuses and the reports arrive. */
  private static final long MONTH_END_MICROS = TimeUnit.DAYS.toMicros(28);

  private static final int DAY_COUNT = 42;
  private static final int JANUARY_2027 = 12 * 2027;

  private final Map<Long, HistoryRecord.NoteSubmitted> referrals = new ConcurrentHashMap<>();
  private final Map<Long, Long> shownMicrosById = new ConcurrentHashMap<>();

  @Test
  void theTrueFigureLiesWithinTheBounds() throws Exception {
    Preset preset = Preset.valueOf(System.getProperty("monthly.preset", "TINY"));
    long seed = Long.getLong("monthly.seed", 1);
    Scenario scenario =
        ScenarioGenerator.generate(
                Recipe.of(preset, seed)
                    .with(Parameter.DAYS, DAY_COUNT)
                    .with(Parameter.TITLES, 0)
                    .with(Parameter.FAULTS, 0))
            .load();
    Map<String, String> overrides =
        Map.of("inbox.read_interval_hours", "4", "inbox.status_count", "1");
    RunSettings settings = RunSettings.resolve(scenario.header(), overrides, seed);

    List<Handset> handsets =
        new Simulator(scenario, settings, 4).runHandsets(this::recordTruth, progress -> {});

    MonthlyFigure.Row total = readFigure(handsets).getTotal(JANUARY_2027);
    ReferralCounts counts = total.getCounts();
    System.out.printf(
        "%s seed %d: reported %s, missing %d of %d devices; true: sent %d, within 2, 6, 24 h %d, %d, %d%n",
        preset,
        seed,
        counts,
        total.getMissingCount(),
        total.getDeviceCount(),
        referrals.size(),
        countShown(2),
        countShown(6),
        countShown(24));
    assertThat(total.getMissingCount()).isZero();
    assertThat(counts.getCount(Counter.SENT)).isPositive().isEqualTo(referrals.size());
    for (int hours : new int[] {2, 6, 24}) {
      assertThat(countShown(hours))
          .isBetween(
              counts.getCount(Counter.valueOf("SHOWN_" + hours + "H_MIN")),
              counts.getCount(Counter.valueOf("SHOWN_" + hours + "H_MAX")));
    }
    assertThat(counts.getCount(Counter.SEEN))
        .isPositive()
        .isLessThanOrEqualTo(countShown(24 * DAY_COUNT));
  }

  private void recordTruth(HistoryRecord record) {
    if (record instanceof HistoryRecord.NoteSubmitted note) {
      if (note.urgent() && note.refusal().isEmpty() && note.timeMicros() < MONTH_END_MICROS) {
        referrals.put(note.messageId(), note);
      }
    } else if (record instanceof HistoryRecord.Commit commit) {
      for (CommitEvent event : commit.decodeEvents()) {
        if ((event instanceof CommitEvent.FacilityNoteShown shared ? shared.note() : event)
            instanceof CommitEvent.NoteShown shown) {
          shownMicrosById.merge(shown.messageId(), commit.timeMicros(), Math::min);
        }
      }
    }
  }

  private long countShown(int hours) {
    return referrals.values().stream()
        .filter(
            note ->
                shownMicrosById.getOrDefault(note.messageId(), Long.MAX_VALUE) - note.timeMicros()
                    <= TimeUnit.HOURS.toMicros(hours))
        .count();
  }

  private static MonthlyFigure readFigure(List<Handset> handsets) {
    MonthlyFigure figure = new MonthlyFigure(JANUARY_2027 + 1);
    for (Handset handset : handsets) {
      handset
          .callDevice(
              services ->
                  services.fleet().getHeadquarters().index()
                          == services.membership().getSelf().index()
                      ? services.fleet().listReferrals(0, Integer.MAX_VALUE)
                      : List.<MonthlyFigure.Source>of())
          .forEach(figure::addDevice);
    }
    return figure;
  }
}
