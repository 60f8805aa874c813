package org.vikela.node.kiss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.ModemProfile;

class ModemSettingsTest {
  private static final String BOARD = "/dev/board,firmware=meshcore,frequency-mhz=869.525";

  @Test
  void defaultsAreTenPercentAndTheUsualRates() {
    ModemSettings plain = parseOption("/dev/serial/by-path/pci-0000:00:14.0");
    ModemSettings board = parseOption(BOARD);

    assertThat(plain.address)
        .isEqualTo(new ModemAddress.Serial("/dev/serial/by-path/pci-0000:00:14.0", 9_600));
    assertThat(plain.getProfile()).isEqualTo(new ModemProfile(15, 254, 1_000, 352_000, 0.1));
    assertThat(board.address).isEqualTo(new ModemAddress.Serial("/dev/board", 115_200));
    assertThat(board.firmware).isEqualTo(new MeshCoreFirmware(869_525_000, 125_000, 9, 14, 0.1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ttyUSB0 | must be HOST:PORT, or a serial port",
        "localhost:0 | must be HOST:PORT, or a serial port",
        "localhost:70000 | the port must be from 0 to 65535",
        "/ | / is not a serial port",
        "localhost:8001,baud=9600 | no parameter 'baud', only firmware, duty-percent, bit-rate",
        "/dev/board,frequency-mhz=868 | no parameter 'frequency-mhz'",
        "/dev/board,firmware=rnode | firmware must be plain or meshcore, got 'rnode'",
        "/dev/board,firmware=meshcore | frequency-mhz is required",
        "/dev/board,firmware=meshcore,frequency-mhz=869525000 | from 137 to 1020",
        "/dev/board,duty-percent=10% | duty-percent must be a number from 0.01 to 100, got '10%'",
        "/dev/board,duty-percent=0.1 | duty-percent leaves too little airtime",
        "/dev/board,bit-rate=1200.5 | bit-rate must be an integer",
        "/dev/board,baud=300,baud=600 | baud is given twice",
        "/dev/board,1200 | expected KEY=VALUE, got '1200'",
      })
  void invalidOptionIsNamedInItsError(String text, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseOption(text))
        .withMessageStartingWith("--kiss " + text + ": ")
        .withMessageContaining(expectedMessage);
  }

  @Test
  void oneModemGivenTwiceIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ModemSettings.parseOptions(List.of(BOARD, "/dev/board")))
        .withMessageContaining("the same address");
  }

  @ParameterizedTest
  @ValueSource(strings = {"62.5", "125", "250", "500"})
  void loRaAirtimeExceedsSemtechsFormulaByAtMostOneBlock(String kilohertz) {
    for (int factor = 7; factor <= 12; factor++) {
      ModemProfile profile =
          parseOption(BOARD + ",bandwidth-khz=" + kilohertz + ",spreading-factor=" + factor)
              .getProfile();
      double symbolMicros = 1e3 * (1 << factor) / Double.parseDouble(kilohertz);
      int symbolBits = factor - (symbolMicros > 16_000 ? 2 : 0);
      for (int size = profile.minFrameBytes(); size <= profile.maxFrameBytes(); size++) {
        double blockCount = Math.ceil((8.0 * size - 4 * factor + 44) / (4 * symbolBits));
        double expected = symbolMicros * ((factor <= 8 ? 32 : 16) + 4.25 + 8 + 5 * blockCount);
        assertThat((double) profile.getAirtimeMicros(size))
            .isBetween(expected, expected + 5 * symbolMicros + 2);
      }
    }
  }

  private static ModemSettings parseOption(String text) {
    return ModemSettings.parseOptions(List.of(text)).get(0);
  }
}
