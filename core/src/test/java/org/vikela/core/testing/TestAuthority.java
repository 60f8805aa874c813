package org.vikela.core.testing;

import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.Services;
import org.vikela.core.file.model.CatalogChange;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Hub;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteWriter;

/** Changes the roster of a {@link TestNetwork}. A change spreads from the device that is told. */
public final class TestAuthority {
  private final TestNetwork network;
  private final ProgramAuthority authority;
  private final String name;
  private long wallOffsetMicros;

  public TestAuthority(TestNetwork network) {
    this(network, "", network.getProgram().createAuthority());
  }

  /** Laptops with different names give their handsets different keys. */
  public TestAuthority(TestNetwork network, String name, ProgramAuthority authority) {
    this.network = network;
    this.name = name;
    this.authority = authority.setWallClock(this::getWallMillis);
  }

  /** Returns a copy of this laptop, which chooses indexes as the commands do. */
  public TestAuthority copyLaptop(String copyName) {
    PrivateKeys keys = network.getProgram().getProgramKeys();
    return new TestAuthority(network, copyName, new ProgramAuthority(keys, authority.getRoster()));
  }

  /** Returns a laptop with a new key for {@code district}. */
  public TestAuthority delegateLaptop(String laptopName, String district) {
    PrivateKeys keys = createKeys();
    authority.getDelegationIssuer().grantDelegation(laptopName, district, keys.getPublicKeys());
    return new TestAuthority(
        network, laptopName, new ProgramAuthority(keys, authority.getRoster()));
  }

  /** Takes the entries of {@code device}, signs the repairs, and gives it the result. */
  public void mergeWith(TestDevice device) {
    device.read(
        services -> authority.getMerger().mergeRoster(services.membership().getRoster().getLog()));
    authority.getMerger().repairRoster();
    pushRoster(device);
  }

  public void revokeDevice(TestDevice device, TestDevice informed) {
    authority.revoke(device.getDeviceId());
    pushRoster(informed);
  }

  /** Returns the roster with the revocation, which no device has yet. */
  public Roster revokeDevice(TestDevice device) {
    authority.revoke(device.getDeviceId());
    return authority.getRoster();
  }

  /** Returns the device's roster version after the import. */
  public static int importRoster(Services services, Roster roster) {
    services.membership().importRoster(roster.getLog());
    return services.membership().getVersion();
  }

  /**
   * Enrols a new handset for {@code device}'s address and returns its keys. The old one runs on.
   */
  public PrivateKeys enrollReplacement(TestDevice device) {
    PrivateKeys keys = createKeys();
    authority.replace(device.getIdentity().getMember().enrolment(), keys.getPublicKeys());
    return keys;
  }

  /** Gives {@code device}'s address to a new handset, and boots it. */
  public void replaceHandset(TestDevice device) {
    PrivateKeys keys = enrollReplacement(device);
    device.replaceHandset(new Identity(authority.getRoster(), device.getIndex(), keys));
    device.boot();
  }

  public TestDevice enrollDevice(DeviceSettings settings) {
    return enrollDevice(TestNetwork.createEnrolment(authority.listMembers().size()), settings);
  }

  public TestDevice enrollDevice(Enrolment enrolment, DeviceSettings settings) {
    PrivateKeys keys = createKeys();
    int index = authority.enroll(enrolment, keys.getPublicKeys()).index();
    return network.addDevice(new Identity(authority.getRoster(), index, keys), settings, index);
  }

  /** Creates a facility in its first member's village, and tells every running device. */
  public Member createFacility(String facilityId, TestDevice... members) {
    String village = members[0].getIdentity().getMember().enrolment().village();
    Member facility =
        authority.createFacility(
            new Enrolment(facilityId, facilityId, village, false),
            Stream.of(members).map(TestDevice::getDeviceId).toList());
    pushRoster(network.getDevices().toArray(TestDevice[]::new));
    return facility;
  }

  /**
   * Lists {@code hubs} in the roster, tells every running device, and gives them mains and a
   * network.
   */
  public void setHubs(TestDevice... hubs) {
    authority.setSettings(
        authority
            .getRoster()
            .getSettings()
            .withHubs(
                Stream.of(hubs).map(hub -> new Hub(hub.getIndex(), hub.getDeviceId())).toList()));
    pushRoster(
        network.getDevices().stream().filter(TestDevice::isRunning).toArray(TestDevice[]::new));
    for (TestDevice hub : hubs) {
      hub.connectToMains();
      network.getInternet().connect(hub);
    }
  }

  /** Signs a cut that keeps what {@code source} has of {@code publisher}'s running handset. */
  public void signCut(TestDevice publisher, TestDevice source) {
    signCut(publisher, source, CatalogCut.State.SIGNED, change -> true);
  }

  /** Signs a cut of those entries on {@code source} that {@code filter} accepts. */
  public void signCut(
      TestDevice publisher,
      TestDevice source,
      CatalogCut.State state,
      Predicate<CatalogChange> filter) {
    Set<Long> hashes =
        source.read(services -> services.files().listChanges(publisher.getDeviceId())).stream()
            .filter(filter)
            .map(CatalogChange::hash)
            .collect(Collectors.toSet());
    authority.signCut(publisher.getIdentity().getMember(), new CatalogCut(state, hashes));
  }

  /** Returns the signer, whose changes no device has until {@link #pushRoster}. */
  public ProgramAuthority getAuthority() {
    return authority;
  }

  public void pushRoster(TestDevice... informed) {
    Roster roster = authority.getRoster();
    for (TestDevice device : informed) {
      device.call(services -> importRoster(services, roster));
    }
  }

  /** Sets by how much the laptop's date is ahead of the network's time. */
  public void setWallOffset(long wallOffsetMicros) {
    this.wallOffsetMicros = wallOffsetMicros;
  }

  private long getWallMillis() {
    return TestDevice.WALL_EPOCH_MILLIS
        + (network.getNowMicros() + wallOffsetMicros) / Micros.MILLISECOND;
  }

  private PrivateKeys createKeys() {
    ByteWriter input = new ByteWriter().writeInt(authority.getRoster().getLog().getEntryCount());
    return new PrivateKeys(
        Hashes.computeSha256(input.writeRaw(name.getBytes(StandardCharsets.UTF_8)).toByteArray()));
  }
}
