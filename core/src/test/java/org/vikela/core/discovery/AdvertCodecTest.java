package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.platform.Entropy;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class AdvertCodecTest {
  private static final long HINTS = 0xf1020304050607L;

  private final TestNetwork network = new TestNetwork(3);
  private final Entropy entropy = new SplittableRandom(1)::nextBytes;
  private final TestDevice first = network.getDevice(0);
  private final TestDevice second = network.getDevice(1);

  @Test
  void advertsDifferAndOnlyTheProgrammeResolvesThem() {
    byte[] advert = sealAdvert(first);

    assertThat(advert).hasSize(24).isNotEqualTo(sealAdvert(first));
    assertThat(createCodec(second).openAdvert(advert))
        .isEqualTo(new AdvertCodec.Content(0, HINTS, first.getIdentity().getMember(), false));
    TestDevice stranger = new TestNetwork(2, 3, DeviceSettings.DEFAULT).getDevice(1);
    assertThat(createCodec(stranger).openAdvert(advert)).isNull();
  }

  @Test
  void noAlteredBitNamesASender() {
    for (int bit = 0; bit < AdvertCodec.ADVERT_BYTES * Byte.SIZE; bit++) {
      byte[] advert = sealAdvert(first);
      advert[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

      assertThat(createCodec(second).openAdvert(advert))
          .isIn(null, new AdvertCodec.Content(AdvertCodec.UNKNOWN_INDEX, 0, null, true));
    }
  }

  @Test
  void revokedHandsetCannotResolveAdvertsButEitherSideMayDial() {
    TestDevice revoked = network.getDevice(2);
    new TestAuthority(network).revokeDevice(revoked, first);

    assertThat(createCodec(revoked).openAdvert(sealAdvert(first)))
        .isEqualTo(new AdvertCodec.Content(AdvertCodec.UNKNOWN_INDEX, 0, null, true));
    assertThat(createCodec(first).openAdvert(sealAdvert(revoked)))
        .isEqualTo(new AdvertCodec.Content(2, HINTS, null, true));
    assertThat(createCodec(first).openAdvert(sealAdvert(second)))
        .isEqualTo(new AdvertCodec.Content(1, HINTS, second.getIdentity().getMember(), true));
  }

  private byte[] sealAdvert(TestDevice device) {
    return createCodec(device).sealAdvert(HINTS);
  }

  private AdvertCodec createCodec(TestDevice device) {
    return new AdvertCodec(device.read(Services::membership), entropy);
  }
}
