package org.vikela.replay.handset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Curves;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.PrivateKeys;

class CachingCurvesTest {
  /** Far fewer slots than pairs, so that entries collide. */
  private final Curves curves = new CachingCurves(4);

  private final List<PrivateKeys> keys =
      IntStream.range(0, 8)
          .mapToObj(seed -> new PrivateKeys(Hashes.computeSha256(new byte[] {(byte) seed}), curves))
          .toList();

  @Test
  void cachedAgreementsEqualComputedOnes() {
    for (PrivateKeys first : keys) {
      for (PrivateKeys second : keys) {
        byte[] expected =
            PrivateKeys.computeAgreement(
                first.getAgreementKey(), second.getPublicKeys().agreementKey());

        assertThat(first.getSharedSecret(second.getPublicKeys())).isEqualTo(expected);
        assertThat(second.getSharedSecret(first.getPublicKeys())).isEqualTo(expected);
      }
    }
  }

  @Test
  void agreementsWithCachedPrivateKeysEqualComputedOnes() {
    Random random = new Random(1);
    for (int index = 0; index < 200; index++) {
      PrivateKeys own = keys.get(index % keys.size());
      byte[] peerPrivateKey = new byte[PrivateKeys.SEED_BYTES];
      random.nextBytes(peerPrivateKey);
      byte[] peerKey = curves.computePublicKey(peerPrivateKey);
      assertThat(peerKey).isEqualTo(Curves.DEFAULT.computePublicKey(peerPrivateKey));
      // A handshake erases its ephemeral key.
      random.nextBytes(peerPrivateKey);

      byte[] actual =
          curves.computeAgreement(
              own.getAgreementKey(), own.getPublicKeys().agreementKey(), peerKey);

      assertThat(actual).isEqualTo(PrivateKeys.computeAgreement(own.getAgreementKey(), peerKey));
    }
  }

  @Test
  void cachedSignatureIsValidForItsKeyAndMessageOnly() {
    byte[] message = {1};
    byte[] signature = keys.get(0).sign("test", message);

    assertThat(keys.get(0).getPublicKeys().verify("test", message, signature)).isTrue();
    assertThat(keys.get(1).getPublicKeys().verify("test", message, signature)).isFalse();
    assertThat(keys.get(0).getPublicKeys().verify("test", new byte[] {2}, signature)).isFalse();
  }
}
