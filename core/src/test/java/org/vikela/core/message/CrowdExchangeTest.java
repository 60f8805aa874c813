package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.session.RadioPlan;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/** The message channel of devices whose radio plan is overridden, as it is in a crowd. */
class CrowdExchangeTest extends NoteFixture {
  @Test
  void sessionOfNonPartnersDeliversButDoesNotRelay() {
    enterCrowd(sender, carrier);
    long relayedId = sendNote("for an absent destination");
    TestApp.sendNote(sender, carrier, "for the peer");

    network.runSessions(sender, carrier);

    assertThat(TestApp.readTexts(carrier)).containsExactly("for the peer");
    assertThat(TestApp.getTokenCount(carrier, relayedId)).isZero();
  }

  @Test
  void eitherEndEnablesRelayingAsPartnerOrAsOutsider() {
    enterCrowd(sender, carrier);
    addPartner(carrier, sender);
    long messageId = sendNote("referral");

    network.runSessions(carrier, sender, secondCarrier);

    assertThat(TestApp.getTokenCount(carrier, messageId)).isPositive();
    assertThat(TestApp.getTokenCount(secondCarrier, messageId)).isPositive();
  }

  @Test
  void repeatedSessionOffersOnlyTheCopiesThatChanged() {
    enterCrowd(sender, carrier);
    addPartner(sender, carrier);
    long firstId = sendNote("first");
    network.runSessions(sender, carrier);
    restoreAndBoot(carrier, new MemoryStore());
    long secondId = sendNote("second");

    network.runSessions(sender, carrier);

    assertThat(TestApp.getTokenCount(carrier, firstId)).isZero();
    assertThat(TestApp.getTokenCount(carrier, secondId)).isPositive();
  }

  @Test
  void sessionThatIsCutLeavesItsCopiesToBeOfferedAgain() {
    enterCrowd(sender, carrier);
    addPartner(sender, carrier);
    long messageId = sendNote("referral");
    network.getRadio().scheduleCut(6);
    network.runSessions(sender, carrier);
    assertThat(TestApp.getTokenCount(carrier, messageId)).isZero();

    network.runSessions(sender, carrier);

    assertThat(TestApp.getTokenCount(carrier, messageId)).isPositive();
  }

  private static void enterCrowd(TestDevice... devices) {
    for (TestDevice device : devices) {
      device.call(
          services -> {
            RadioPlan plan = services.sessions().getRadioPlan();
            plan.setOverride(plan.getSchedule());
            return services;
          });
    }
  }

  private static void addPartner(TestDevice device, TestDevice partner) {
    device.call(
        services -> {
          services.messages().getRelay().buffer().getOfferLog().addPartner(partner.getIndex());
          return services;
        });
  }
}
