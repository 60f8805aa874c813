package org.vikela.replay.scheduler;

import java.io.PrintWriter;
import java.util.function.DoubleConsumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.vikela.scenario.Micros;

/**
 * Shows a run's progress, from 0 to 1, with an ETA: a bar on a terminal, else a line now and then.
 */
public final class RunProgress implements DoubleConsumer, AutoCloseable {
  private static final int LOG_INTERVAL_MILLIS = 30_000;
  private static final int LOG_LINE_LENGTH = 80;

  private final ProgressBar bar;

  @SuppressWarnings(
      "SystemConsoleNull") // Java 17 has no Console.isTerminal; JDK 22-24 show the bar.
  public RunProgress(String label, long durationMicros, PrintWriter errors) {
    ProgressBarBuilder builder =
        new ProgressBarBuilder()
            .setTaskName(label)
            .setStyle(ProgressBarStyle.ASCII)
            .setInitialMax(durationMicros / Micros.PER_SECOND)
            .setUnit(" h", Micros.PER_HOUR / Micros.PER_SECOND);
    if (System.console() == null) {
      builder
          .setUpdateIntervalMillis(LOG_INTERVAL_MILLIS)
          .setConsumer(new DelegatingProgressBarConsumer(errors::println, LOG_LINE_LENGTH));
    }
    bar = builder.build();
  }

  @Override
  public void accept(double progress) {
    bar.stepTo(Math.round(progress * bar.getMax()));
  }

  @Override
  public void close() {
    bar.close();
  }
}
