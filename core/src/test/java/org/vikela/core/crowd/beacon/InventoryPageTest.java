package org.vikela.core.crowd.beacon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.cache.ImportValue;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class InventoryPageTest {
  @Test
  void everyCodeSurvivesEncodingAndMissingOnesMeanNoInterest() {
    InventoryPage sent = InventoryPage.createPage(300, 0xfedc, 33, offset -> (offset + 1) % 16);

    InventoryPage page =
        InventoryPage.read(new ByteReader(sent.write(new ByteWriter()).toByteArray()));

    assertThat(page).usingRecursiveComparison().isEqualTo(sent);
    for (int offset = 0; offset < 40; offset++) {
      assertThat(page.getCode(offset))
          .isEqualTo(offset < 33 ? (offset + 1) % 16 : InventoryPage.NO_INTEREST);
    }
  }

  @Test
  void openAndForecastWeightsOfOneVillageAreDecodedApart() {
    int codeSet =
        (1 << InventoryPage.encodeValue(new ImportValue(0.8, 0.3)))
            | (1 << InventoryPage.encodeValue(new ImportValue(0, 0.03)))
            | (1 << InventoryPage.encodeValue(new ImportValue(0, 0.22)))
            | InventoryPage.AVAILABILITY_CODES;

    assertThat(InventoryPage.decodeOpenWeight(codeSet))
        .isCloseTo(0.8 * Interest.MAX_WEIGHT, withinPercentage(10));
    assertThat(InventoryPage.decodeForecastWeight(codeSet))
        .isCloseTo(0.22 * Interest.MAX_WEIGHT, withinPercentage(10));
    assertThat(InventoryPage.decodeOpenWeight(InventoryPage.AVAILABILITY_CODES)).isZero();
  }

  @Test
  void claimWithoutAValueHasTheLeastWeightAndNoForecast() {
    int codeSet = 1 << InventoryPage.encodeValue(new ImportValue(0, 0));

    assertThat(InventoryPage.decodeOpenWeight(codeSet)).isOne();
    assertThat(InventoryPage.decodeForecastWeight(codeSet)).isZero();
  }

  @Test
  void sectionTakesOnlyWholePages() {
    SectionBuilder section = new SectionBuilder();
    IntStream.range(0, 40).forEach(index -> section.addEntry(Field.PAGES, index));
    InventoryPage page = InventoryPage.createPage(0, 0, 60, offset -> 1);

    assertThat(List.of(section.addPage(page), section.addPage(page))).containsExactly(true, false);
  }
}
