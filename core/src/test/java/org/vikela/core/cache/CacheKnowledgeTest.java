package org.vikela.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class CacheKnowledgeTest {
  @Test
  void villageGrowsWithLaterEnrolments() {
    TestNetwork network = new TestNetwork(1);
    TestDevice first = network.getDevice(0);
    CacheKnowledge knowledge =
        first.read(
            services ->
                new CacheKnowledge(
                    Internals.getKernel(services).getClock(), services.membership(), 0));
    assertThat(knowledge.isAloneInVillage()).isTrue();

    network.runSessions(new TestAuthority(network).enrollDevice(DeviceSettings.DEFAULT), first);

    assertThat(knowledge.getVillageSize()).isEqualTo(2);
  }
}
