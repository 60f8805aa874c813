package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class FacilityRosterTest {
  private final TestNetwork network = new TestNetwork(4);
  private final TestAuthority program = new TestAuthority(network);
  private final ProgramAuthority authority = program.getAuthority();
  private final TestDevice first = network.getDevice(0);
  private final TestDevice second = network.getDevice(1);
  private final TestDevice worker = network.getDevice(2);
  private final Member clinic = program.createFacility("clinic", first, second);

  @Test
  void onlyMembersUnwrapTheKey() {
    second.boot();

    assertThat(findKeys(second, 0).getPublicKeys().agreementKey())
        .isEqualTo(getMembership(worker).getKeys(clinic).agreementKey());
    assertThat(findKeys(worker, 0)).isNull();
    assertThat(FacilityKeys.unwrapKeys(getLatestEntry(), worker.getIdentity().keys())).isNull();
    assertThat(getMembership(worker).listFacilities(1)).containsExactly(clinic);
    assertThat(getMembership(worker).getRoster().getVillageSize(0)).isEqualTo(3);
  }

  @Test
  void removalRotatesTheKeyAndANewMemberUnwrapsEveryGeneration() {
    authority.removeFacilityMembers("clinic", List.of("device-1"));
    authority.removeFacilityMembers("clinic", List.of("device-0"));
    authority.addFacilityMembers("clinic", List.of("device-2"));
    program.pushRoster(first);
    network.runSessions(first, second, worker);

    assertThat(findKeys(second, 1)).isNull();
    assertThat(findKeys(first, 2)).isNull();
    assertThat(findKeys(worker, 0).getAgreementKey())
        .isEqualTo(findKeys(second, 0).getAgreementKey());
    assertThat(getMembership(second).listRecipients(clinic.index())).containsExactly(2);
    assertThat(getMembership(second).listFacilities(1)).isEmpty();
  }

  @Test
  void revokedMemberRejoinsWithANewKeyWhenReplaced() {
    PrivateKeys stolen = second.getIdentity().keys();
    program.revokeDevice(second, first);
    assertThat(getMembership(first).isRecipient(1, clinic.index())).isFalse();

    program.replaceHandset(second);

    assertThat(getMembership(second).findFacility(clinic.index()).facility())
        .isEqualTo(new Facility(2, List.of(0, 1), List.of(), List.of()));
    assertThat(findKeys(second, 0)).isNotNull();
    assertThat(FacilityKeys.unwrapKeys(getLatestEntry(), stolen)).isNull();
  }

  @Test
  void aliasAddressesTheFacilityUntilThatIsRevoked() {
    authority.addFacilityAliases("clinic", List.of("device-0"));
    program.revokeDevice(first, worker);
    assertThat(getMembership(worker).findDestination("device-0").index()).isEqualTo(clinic.index());

    authority.revoke("clinic");
    program.pushRoster(worker);

    assertThat(getMembership(worker).findDestination("device-0").index()).isZero();
    assertThat(getMembership(worker).listRecipients(clinic.index())).isEmpty();
  }

  @Test
  void newestSettingsTravelInTheRosterAndAreNoMember() {
    authority.setSettings(new ProgramSettings(60));
    authority.setSettings(new ProgramSettings(90));
    program.pushRoster(first);
    network.runSessions(first, worker);
    worker.boot();

    assertThat(getMembership(second).getSettings()).isEqualTo(ProgramSettings.DEFAULT);
    assertThat(getMembership(worker).getSettings().retentionSeconds()).isEqualTo(90);
    assertThat(getMembership(worker).listMembers()).hasSize(5);
    assertThat(getMembership(worker).findMember(RosterEntry.SETTINGS_INDEX)).isNull();
  }

  private RosterEntry getLatestEntry() {
    return authority.getRoster().listEntries(clinic.index()).get(0);
  }

  private PrivateKeys findKeys(TestDevice device, int keyGeneration) {
    return getMembership(device).listFacilityKeys(clinic.index(), keyGeneration).stream()
        .findFirst()
        .orElse(null);
  }

  private static Membership getMembership(TestDevice device) {
    return device.read(Services::membership);
  }
}
