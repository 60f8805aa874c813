package org.vikela.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** Most public types of core are public only for its other packages, and no host may use them. */
class CoreBoundaryTest {
  private static final String HOST_API_PATTERN =
      String.join(
          "|",
          "Device|DeviceStatus|Services|StoreEncryption|StoreMigrations|StoreRedundancy",
          "(app|fleet|platform|identity|wire|message.api|file.model).\\w+",
          "message.(Messages|MessageInspector|ReceivedNotes)",
          "message.(Conversations|NoteAttachments|NoteLock|SentCorrections|SentStatuses)",
          "file.(Alerts|FileLibrary|FileInspector|SeenTitles|TitleExporter|TitleImporter)",
          "message.(Handovers|NoteExporter|NoteImporter|NoteRecalls)",
          "advice.(Advice|Advisor)",
          "routing.(Routing|Trips)",
          "narrowband.GatewayStatus",
          "uplink.(Uplinks|UplinkStatus)",
          "kernel.(Age|DamageLog|DamagedItem|DeviceSettings|Epochs|Micros|Parameter|Policies)",
          "kernel.RequestRejectedException",
          "discovery.(ListeningMode|ListeningStatus)",
          "session.(ProtocolError|ProtocolErrorLog)");

  @Test
  void hostsUseOnlyTheAppApiAndThePorts() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching("org.vikela.core.(?!(" + HOST_API_PATTERN + ")\\b).*")
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .withImportOption(location -> !location.contains("-tests.jar"))
                .importPackages("org.vikela.runtime", "org.vikela.node", "org.vikela.cli"));
  }
}
