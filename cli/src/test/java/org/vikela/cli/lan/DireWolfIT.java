package org.vikela.cli.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.cli.run.Paced;
import org.vikela.core.message.api.Priority;
import org.vikela.node.kiss.PseudoTerminal;

/** Two nodes whose only link is a pair of real modems, which exchange audio. */
@Paced
class DireWolfIT {
  private static final int NOTE_BYTES = 300;

  @TempDir Path directory;

  @Test
  @SuppressWarnings("try") // The cables are used through their paths.
  void referralItsPredecessorsAndTheirReceiptsCross() throws Exception {
    try (PseudoTerminal postCable = createCable("post");
        PseudoTerminal clinicCable = createCable("clinic");
        DireWolf postModem = startModem("post");
        DireWolf clinicModem = startModem("clinic");
        Fleet fleet = new Fleet(2)) {
      Fleet.waitUntil(() -> postModem.hasDisabledPorts() && clinicModem.hasDisabledPorts());
      postModem.startRelay(clinicModem);
      clinicModem.startRelay(postModem);
      NodeProcess clinic = fleet.getNodes().get(0);
      NodeProcess post = fleet.getNodes().get(1);
      // At the default duty cycle, these frames would be spread over several minutes.
      post.addOption("--kiss=" + directory.resolve("post-host") + ",duty-percent=100");
      clinic.addOption("--kiss=" + directory.resolve("clinic-host") + ",duty-percent=100");
      fleet.startNodes();

      List<String> paths =
          List.of(
              post.sendNote(clinic, NOTE_BYTES, Priority.ROUTINE),
              post.sendNote(clinic, NOTE_BYTES, Priority.ROUTINE),
              post.sendNote(clinic, NOTE_BYTES, Priority.URGENT));
      for (String path : paths) {
        Fleet.waitUntil(() -> post.hasState(path, "delivered"));
      }

      assertThat(clinic.listInboxPaths()).isEqualTo(paths);
      assertThat(fleet.runCommand("status -d program/devices/device-1"))
          .containsPattern("device-1 +1 +\\d+% +device-0 +working");
    }
  }

  private PseudoTerminal createCable(String site) throws Exception {
    PseudoTerminal cable =
        new PseudoTerminal(
            directory.resolve(site + "-host"),
            "PTY,rawer,link=" + directory.resolve(site + "-tnc"));
    Fleet.waitUntil(() -> directory.resolve(site + "-tnc").toFile().exists());
    return cable;
  }

  private DireWolf startModem(String site) throws Exception {
    return new DireWolf(directory.resolve(site), directory.resolve(site + "-tnc"));
  }
}
