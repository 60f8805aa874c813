package org.vikela.node.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Policies;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.FileScale;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.LanNode;
import org.vikela.node.NodeSettings;
import org.vikela.node.client.DeviceClient;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.store.CiphertextScanner;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.FileKeyStorage;
import org.vikela.runtime.store.SqliteStore;

/** A programme of amina, juma and the publisher clinic. Its nodes use loopback addresses only. */
public final class TestProgram implements BeforeEachCallback, AfterEachCallback {
  public static final InetSocketAddress FREE_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final List<TestNode> nodes = new ArrayList<>();
  private final Map<String, Double> parameters = new HashMap<>();
  private RadioProfile radioProfile = RadioProfile.LAN;
  private String odkDestination = "clinic";
  private Path directory;

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    Awaitility.setDefaultTimeout(Duration.ofMinutes(1));
    directory = Files.createTempDirectory("vikela-test");
    ProgramDirectory.createProgram(
        directory,
        List.of(
            new Enrolment("amina", "Amina Achieng", "Kisian", false),
            new Enrolment("juma", "Juma <i>Otieno</i>", "Kisian", false),
            new Enrolment("clinic", "Maseno Clinic", "Maseno", true)));
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    stopNodes();
    DurableFiles.deleteRecursively(directory);
  }

  public void stopNodes() {
    nodes.forEach(TestNode::stopNode);
  }

  public Path getDirectory() {
    return directory;
  }

  public DataDirectory getDataDirectory(String deviceId) {
    return new DataDirectory(directory.resolve("devices").resolve(deviceId));
  }

  public Path getKeyDirectory() {
    return directory.resolve("keys");
  }

  /** Opens the store of a stopped node. */
  public SqliteStore openStore(String deviceId) throws IOException {
    Roster roster = DataDirectory.readRoster(ProgramDirectory.getRosterFile(directory));
    return getDataDirectory(deviceId)
        .openStore(
            JdbcConnection.PORTS, new FileKeyStorage(getKeyDirectory()), roster.getProgramKeys());
  }

  public CiphertextScanner createScanner(String deviceId) throws IOException {
    return new CiphertextScanner(getDataDirectory(deviceId), getKeyDirectory());
  }

  /**
   * Applies {@code change} to the roster, and imports the result into the running {@code nodes}.
   */
  public void changeRoster(Consumer<ProgramAuthority> change, TestNode... nodes)
      throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      program.changeRoster(
          authority -> {
            change.accept(authority);
            return authority;
          });
    }
    for (TestNode node : nodes) {
      node.client().uploadFile("PUT", "/v1/roster", ProgramDirectory.getRosterFile(directory));
    }
  }

  /** Restores {@code roster}, which lacks the later changes. */
  public void rollBackRoster(byte[] roster) throws IOException {
    Files.write(ProgramDirectory.getRosterFile(directory), roster);
  }

  public void setRadioProfile(RadioProfile profile) {
    radioProfile = profile;
  }

  public void setOdkDestination(String destination) {
    odkDestination = destination;
  }

  public void setParameter(String key, double value) {
    parameters.put(key, value);
  }

  /**
   * Starts a node that always listens, advertises to {@code peers} and submits ODK forms to clinic.
   */
  public TestNode startNode(String deviceId, TestNode... peers) throws IOException {
    return startNode(deviceId, 50_000_000, peers);
  }

  public TestNode startNode(String deviceId, long cacheBytes, TestNode... peers)
      throws IOException {
    DeviceSettings device =
        new DeviceSettings(
            radioProfile,
            32,
            16,
            cacheBytes,
            FileScale.NONE,
            new Policies(
                Policies.OWN, "always-on", Policies.OWN, Policies.OWN, Map.copyOf(parameters)));
    List<InetSocketAddress> addresses =
        Stream.of(peers)
            .map(peer -> new InetSocketAddress(FREE_PORT.getAddress(), peer.node().getPeerPort()))
            .toList();
    LanNode node =
        LanNode.start(
            new NodeSettings(
                getDataDirectory(deviceId),
                directory.resolve("counters"),
                getKeyDirectory(),
                device,
                new LanSettings(FREE_PORT, addresses),
                FREE_PORT,
                odkDestination));
    TestNode started =
        new TestNode(node, new DeviceClient(node.getEndpoint().url(), node.getEndpoint().token()));
    nodes.add(started);
    return started;
  }

  /**
   * Returns a started clinic that holds back one routine and two urgent notes of amina, who is
   * stopped, because their carrier lost the note before them.
   */
  public TestNode startClinicWithHeldBackNotes() throws IOException {
    TestNode amina = startNode("amina");
    TestNode juma = startNode("juma", amina);
    List<String> messageIds = new ArrayList<>();
    for (Priority priority :
        List.of(Priority.URGENT, Priority.ROUTINE, Priority.URGENT, Priority.URGENT)) {
      messageIds.add(amina.sendNote(NoteRequest.of("clinic", "fever".getBytes(UTF_8), priority)));
    }
    juma.waitForValue("/v1/status", "/queues/relayed_count", "4");
    stopNodes();
    byte[] key = HexFormat.of().parseHex(messageIds.get(0));
    try (SqliteStore store = openStore("juma")) {
      store.commit(
          new WriteBatch(List.of(new WriteBatch.Write(MessageTables.COPY, key, null)), List.of()));
    }
    TestNode clinic = startNode("clinic", startNode("juma"));
    clinic.waitForValue("/v1/status", "/queues/held_back_count", "3");
    return clinic;
  }

  /** Enrols a further publisher and starts its node. */
  public TestNode startPublisher(String deviceId, TestNode... peers) throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      program.enrollDevices(List.of(new Enrolment(deviceId, deviceId, "Maseno", true)));
    }
    return startNode(deviceId, peers);
  }

  /** Runs a device once, erases its store, and starts it again. */
  public TestNode startWipedNode(String deviceId) throws IOException {
    startNode(deviceId).stopNode();
    getDataDirectory(deviceId).deleteStore();
    return startNode(deviceId);
  }

  /**
   * * Has juma carry a note from {@code amina}, who is revoked meanwhile. Returns the started
   * clinic.
   */
  public TestNode deliverFromRevokedHandset(TestNode amina, String text) throws IOException {
    TestNode juma = startNode("juma", amina);
    amina.sendNote(NoteRequest.of("clinic", text.getBytes(UTF_8), Priority.URGENT));
    juma.waitForValue("/v1/status", "/queues/relayed_count", "1");
    amina.stopNode();
    try (ProgramDirectory program = ProgramDirectory.open(directory)) {
      program.revokeDevices(List.of("amina"));
    }
    juma.client().uploadFile("PUT", "/v1/roster", ProgramDirectory.getRosterFile(directory));
    TestNode clinic = startNode("clinic", juma);
    await()
        .until(
            () ->
                clinic
                    .client()
                    .getJson("/v1/inbox")
                    .findValuesAsText("kind")
                    .contains("quarantined"));
    return clinic;
  }
}
