package org.vikela.cli.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.replay.cluster.demo.DemoVillage;
import org.vikela.replay.cluster.demo.NoteProgress;
import org.vikela.replay.cluster.demo.NoteTracker;
import org.vikela.replay.cluster.launcher.ClusterFile;
import org.vikela.scenario.Micros;

/** What the demo prints: links, commands to try, and the progress of one referral. */
final class DemoConsole {
  private static final String REFERRAL =
      "Child, 3 years, fever for 2 days, not drinking. Referring to you.";
  private static final String EXAMPLE_NOTE = "Malaria tests are running low.";
  private static final String INTRODUCTION =
      """

      The village is running at %1$s times real time. %13$s

        Live view       %2$s
        Worker's app    %3$s
        Clinic's app    %4$s

      Send a note of your own from an app, or from another terminal:

        curl %5$s/v1/messages -H 'Authorization: Bearer %6$s' \
      -H 'Content-Type: application/json' \
      -d '{"destination":"%8$s","priority":"urgent","body_base64":"%9$s"}'

        %12$s send --cluster %10$s --device %7$s --to %8$s --urgent --wait '%11$s'
        %12$s inbox --cluster %10$s --device %8$s
        %12$s outbox --cluster %10$s --device %7$s

      The path of a first referral and its receipt, in virtual time:
      """;

  private final PrintWriter output;
  private final ClusterFile.DeviceEntry sender;
  private final ClusterFile.DeviceEntry destination;
  private final NoteTracker tracker;
  private final PathPrinter pathPrinter;
  private @Nullable Long referralId;
  private boolean reported;

  DemoConsole(PrintWriter output, ClusterFile processes, NoteTracker tracker) {
    this.output = output;
    this.tracker = tracker;
    pathPrinter = new PathPrinter(output, System::nanoTime);
    sender = processes.getDevice(DemoVillage.SENDER_ID);
    destination = processes.getDevice(DemoVillage.DESTINATION_ID);
  }

  void printIntroduction(
      String liveViewUrl, Path outputDirectory, String speed, boolean hasSignal) {
    output.print(
        INTRODUCTION.formatted(
            speed,
            liveViewUrl,
            sender.formatAppUrl(),
            destination.formatAppUrl(),
            sender.url(),
            sender.token(),
            DemoVillage.SENDER_ID,
            DemoVillage.DESTINATION_ID,
            Base64.getEncoder().encodeToString(EXAMPLE_NOTE.getBytes(StandardCharsets.UTF_8)),
            quoteShellWord(outputDirectory.toString()),
            EXAMPLE_NOTE,
            quoteShellWord(System.getProperty("vikela.command", "vikela")),
            hasSignal
                ? "Nobody meets the clinic: couriers find 30 s of signal."
                : "No worker ever meets the clinic."));
    output.flush();
  }

  private static String quoteShellWord(String word) {
    return word.matches("[\\w./-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }

  /** Sends the referral through the sender's HTTP API, and returns its message id. */
  private long sendReferral() throws IOException {
    NoteRequest note =
        new NoteRequest(
            DemoVillage.DESTINATION_ID,
            REFERRAL.getBytes(StandardCharsets.UTF_8),
            Priority.URGENT,
            Micros.PER_DAY,
            "text/plain",
            null);
    return Objects.requireNonNull(
        MessageIds.parse(sender.createClient().sendMessage(note).path("message_id").asText()));
  }

  /** Sends the referral on the first call. Returns whether its sender has seen its outcome. */
  boolean followReferral() {
    if (referralId == null) {
      try {
        referralId = sendReferral();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    long messageId = referralId;
    if (!reported) {
      tracker.listProgress().stream()
          .filter(progress -> progress.messageId() == messageId)
          .forEach(this::printProgress);
    }
    return reported;
  }

  private void printProgress(NoteProgress progress) {
    reported = pathPrinter.printNewSteps(progress);
    if (reported) {
      boolean confirmed = progress.getMilestone().kind() == NoteProgress.Kind.CONFIRMED;
      output.printf(
          "%n%s Ctrl-C stops the village.%n",
          confirmed ? "The receipt is back." : "No receipt came back.");
    }
  }
}
