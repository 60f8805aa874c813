package org.vikela.node.app;

import static org.vikela.node.app.Samples.REFERRAL;
import static org.vikela.node.app.Samples.createUrgentNote;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.file.model.Audience;
import org.vikela.core.fleet.DeviceHealth;
import org.vikela.core.fleet.TestReports;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxSummary;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class FleetScreenTest {
  private static final int VILLAGE_COUNT = 40;
  private static final int VILLAGE_SIZE = 75;

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @Test
  void districtShowsItsCutOffVillageAndDeadHandsetsFirst() throws Exception {
    TestNode clinic = program.startNode("clinic");
    enrollDistrict(clinic);
    browser.setScreenSize(390, 844);

    browser.openApp(clinic, "fleet");

    browser.waitForText(
        "#fleet-summary",
        "1 village cut off",
        "2 silent phones",
        "2 phones never heard of",
        "1 low battery");
    browser.waitForText(
        "#fleet-list li",
        "Village 7",
        "Village cut off",
        "Check the road",
        "Receipts take 30 hours");
    browser.saveScreenshot("fleet-villages");
    browser.clickElement("#fleet-devices");
    browser.waitForCount("#fleet-list li", 50);
    browser.waitForText(
        "#fleet-list li",
        "Worker 1501",
        "Silent",
        "Battery 60%",
        "Version 0.4.0",
        "3 notes without a receipt");
    browser.saveScreenshot("fleet-devices");
    browser.typeText("#fleet-search", "otieno-juma;");
    browser.waitForText("#fleet-list li", "Juma <i>Otieno</i>", "Never heard of");
    browser.clickElement("#fleet-villages");
    browser.clickElement("#fleet-list button");
    browser.waitForText("#fleet-list li", "Village 7", "Village cut off");
    browser.clickElement("button.more");
    browser.waitForCount("#fleet-list li", VILLAGE_SIZE);
    browser.setScreenSize(1280, 800);
    browser.clickElement("#fleet-villages");
    browser.saveScreenshot("fleet-laptop");
  }

  @Test
  void summaryCountsTheUrgentNotesWithoutAReceipt() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.sendNote(createUrgentNote("amina", REFERRAL));

    browser.openApp(clinic, "fleet");

    browser.waitForText("#fleet-summary", "1 urgent note without a receipt");
  }

  @Test
  void urgentNoteThatExpiredStaysOnThePage() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.sendNote(
        new NoteRequest("amina", new byte[1], Priority.URGENT, Micros.SECOND, "", null));

    browser.openApp(clinic, "fleet");

    browser.waitForText("#fleet-summary", "1 urgent note expired or undeliverable");
    browser.waitForText("#fleet-list", "Urgent notes failed");
    browser.saveScreenshot("fleet-failed");
  }

  @Test
  void phoneThatReportsAnOutageIsListedFirstWithAdvice() throws Exception {
    TestNode clinic = program.startNode("clinic");
    OutboxSummary outbox = new OutboxSummary(0, 0, 0, 0, null);
    clinic
        .node()
        .getEndpoint()
        .device()
        .run(
            services -> {
              TestReports.addReport(
                  services, "amina", new DeviceHealth(60, outbox, 0, "1.0", 1, 0), 0);
              TestReports.addReport(
                  services, "juma", new DeviceHealth(60, outbox, 0, "1.0", 1, 9 * Micros.HOUR), 0);
            });

    browser.openApp(clinic, "fleet");

    browser.waitForText("#fleet-summary", "1 phone stopped Vikela");
    browser.clickElement("#fleet-devices");
    browser.waitForText(
        "#fleet-list li", "Juma", "Interrupted", "Did not run for 9 hours", "locked");
  }

  @Test
  void alertShowsByVillageWhoOpenedIt() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode juma = program.startNode("juma", clinic);
    TestNode amina = program.startNode("amina", juma);
    long alertId =
        clinic
            .node()
            .getEndpoint()
            .device()
            .call(
                services ->
                    services
                        .files()
                        .getAlerts()
                        .sendAlert(
                            "Boil all water", Audience.ofVillages(List.of("Kisian")), Micros.DAY)
                        .id());
    clinic.waitForValue("/v1/fleet", "/assignments/0/received_count", "2");
    browser.openApp(clinic, "fleet");
    browser.waitForText("#fleet-summary", "Every village and phone is reporting");
    browser.clickElement("#fleet-assignments");
    browser.waitForText("#fleet-list", "Boil all water", "Opened on 0 of 2", "On 2 of 2 phones");
    browser.clickElement("#fleet-list button");

    amina
        .node()
        .getEndpoint()
        .device()
        .call(services -> services.files().getAlerts().markOpened(alertId));

    browser.waitForText("#fleet-list", "Kisian", "Opened on 1 of 2");
    browser.waitForCount("#fleet-list li", 1);
    browser.clickElement("#fleet-list button");
    browser.waitForText("#fleet-list li", "Juma", "Not opened");
    browser.waitForText("#fleet-list li + li", "Amina", "Opened");
    browser.saveScreenshot("fleet-alert");
    browser.openApp(amina, "device");
    browser.waitForProperty("#tab-fleet", "hidden", "true");
  }

  private void enrollDistrict(TestNode clinic) throws IOException {
    PublicKeys keys = new PrivateKeys(new byte[PrivateKeys.SEED_BYTES]).getPublicKeys();
    List<Integer> indexes = IntStream.range(0, VILLAGE_COUNT * VILLAGE_SIZE).boxed().toList();
    program.changeRoster(
        authority ->
            indexes.forEach(
                index ->
                    authority.enroll(
                        new Enrolment(
                            "worker-" + index,
                            "Worker " + index,
                            "Village " + index / VILLAGE_SIZE,
                            false),
                        keys)),
        clinic);
    OutboxSummary outbox = new OutboxSummary(3, 1, 20 * Micros.HOUR, 0, 30 * Micros.HOUR);
    clinic
        .node()
        .getEndpoint()
        .device()
        .run(
            services -> {
              for (int ageDays = 9; ageDays > 0; ageDays--) {
                for (int index : indexes) {
                  if (getAgeDays(index) == ageDays) {
                    TestReports.addReport(
                        services,
                        "worker-" + index,
                        new DeviceHealth(index == 0 ? 4 : 60, outbox, 120, "0.4.0", 1, 0),
                        Micros.DAY);
                  }
                }
                TestReports.advanceAgeClock(services, Micros.DAY);
              }
            });
  }

  private static int getAgeDays(int index) {
    return index / VILLAGE_SIZE == 7 ? 6 : Map.of(1_500, 8, 1_501, 9).getOrDefault(index, 1);
  }
}
