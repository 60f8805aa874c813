package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.PageBrowser;
import org.vikela.scenario.Micros;

/** The report of a replay in which a process really loses a saved note. */
@Paced
class ViolationReportIT {
  @RegisterExtension final PageBrowser browser = new PageBrowser();

  @TempDir Path directory;

  @Test
  void brokenPromiseIsOnTheFirstScreenWithItsDevice() throws IOException {
    Path scenario = directory.resolve("line");
    ClusterProcess.writeCarrierScenario(scenario, 3_000);
    Files.writeString(scenario.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n");
    NoteRequest note =
        new NoteRequest(
            "clinic", new byte[100], Priority.URGENT, Micros.PER_DAY, "text/plain", "key");
    try (ClusterProcess run =
        new ClusterProcess(directory, "replay line --output run --speed 200")) {
      run.createPoller().until(() -> run.createClient("sender").sendMessage(note), saved -> true);
      ClusterProcess.sendSignal("STOP", run.awaitClusterFile().getDevice("sender").pid());
      Files.write(directory.resolve("run/devices/0/store/commit.log"), new byte[0]);
      run.killDevice("sender");
      run.awaitExit(1);
      assertThat(run.readLog()).contains("FAILED");
    }

    browser.setScreenSize(390, 800);
    browser.openFile(directory.resolve("run/report.html"));

    browser.waitUntilInView("#summary .failed");
    browser.waitForText("#summary .failed", "Promise broken", "Saved data", "erased 1 saved note");
    browser.waitUntilTextIsAbsent("#summary", "No promise was broken");
    browser.waitForText("#promises tr:first-child .failed", "violation");
    browser.waitForText("#promises ul", "sender: fenced itself although its disk had no fault");
    browser.assertReadable();
    browser.saveScreenshot("report-violation");
    assertThat(
            ClusterProcess.readSummary(directory.resolve("run")).at("/verdicts/0/status").asText())
        .isEqualTo("violated");
  }
}
