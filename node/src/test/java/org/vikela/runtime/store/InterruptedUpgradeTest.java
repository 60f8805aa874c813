package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.identity.Identity;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.migration.Format2Migration;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.TestSettings;
import org.vikela.node.testing.CapturedRelease;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.port.KeyStorage;

/** Interrupts the first start on each release's directories, and then starts the node again. */
class InterruptedUpgradeTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  static Stream<Arguments> listDevices() {
    return CapturedRelease.listReleases().stream()
        .flatMap(
            release ->
                Stream.of("amina", release.version().equals("0.5.0") ? "grace" : "clinic")
                    .map(device -> Arguments.of(release, device)));
  }

  @ParameterizedTest
  @MethodSource("listDevices")
  void deviceOpensWholeAfterAPowerLossAtAnyStep(CapturedRelease release, String device)
      throws IOException {
    int operationCount = 0;
    for (boolean interrupted = true; interrupted; operationCount++) {
      release.extractProgram(program.getDirectory());
      FaultyDisk disk = new FaultyDisk(operationCount);

      interrupted = disk.runWithPowerCut(operationCount, () -> migrateStore(disk, device));

      assertOpensWhole(release, device);
    }
    assertThat(operationCount).isGreaterThan(10);
  }

  @ParameterizedTest
  @MethodSource("listDevices")
  void deviceOpensWholeAfterAFullDisk(CapturedRelease release, String device) throws IOException {
    for (long usableBytes : List.of(0L, 100_000L, 700_000L)) {
      release.extractProgram(program.getDirectory());
      FaultyDisk disk = new FaultyDisk(usableBytes);
      disk.setUsableBytes(usableBytes);

      disk.runWithPowerCut(
          -1,
          () -> {
            try {
              migrateStore(disk, device);
            } catch (StoreFullException | UncheckedIOException e) {
              assertThat(e).hasMessageMatching(".*(nothing is lost|changed nothing).*");
            }
          });

      assertOpensWhole(release, device);
    }
  }

  private void assertOpensWhole(CapturedRelease release, String device) throws IOException {
    TestNode node = program.startNode(device);
    release.assertSameAnswers(program.getDirectory(), device, node);
    node.stopNode();
  }

  private void migrateStore(FaultyDisk disk, String device) {
    DataDirectory directory = program.getDataDirectory(device);
    try {
      KeyStorage keys = new FileKeyStorage(program.getKeyDirectory());
      Identity identity = directory.readIdentity(keys);
      SqliteStore store =
          directory.openStore(disk.getPorts(), keys, identity.roster().getProgramKeys());
      Format2Migration.migrateStore(
          new Platform(store, new MemoryCounter(), new SecureRandom()::nextBytes),
          identity,
          TestSettings.create(TestSettings.SPRAY_AND_WAIT, 16),
          Kernel.resumeClock(store, new Reading(0, System.currentTimeMillis(), 0, 0)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
