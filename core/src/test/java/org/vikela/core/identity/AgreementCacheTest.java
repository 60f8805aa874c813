package org.vikela.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AgreementCacheTest {
  private final AgreementCache cache = new AgreementCache(1);

  @Test
  void secondEndOfAPairReusesTheSecret() {
    cache.getSecret(new byte[] {1}, new byte[] {2}, () -> new byte[] {3});

    assertThat(cache.getSecret(new byte[] {2}, new byte[] {1}, () -> new byte[] {4}))
        .containsExactly(3);
  }

  @Test
  void collidingPairsGetTheirOwnSecrets() {
    List<PrivateKeys> keys =
        IntStream.range(0, 3)
            .mapToObj(index -> new PrivateKeys(Hashes.computeSha256(new byte[index]), cache))
            .toList();

    for (PrivateKeys own : keys) {
      for (PrivateKeys peer : keys) {
        assertThat(own.getSharedSecret(peer.getPublicKeys()))
            .isEqualTo(
                PrivateKeys.computeAgreement(
                    own.getAgreementKey(), peer.getPublicKeys().agreementKey()));
      }
    }
  }
}
