package org.vikela.core.crowd.beacon;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
  void weightsLoseUnderAQuarterAndAreNotConfusedWithHolders() {
    for (int weight = 1; weight <= Interest.MAX_WEIGHT; weight++) {
      int codeSet = (1 << InventoryPage.encodeWeight(weight)) | InventoryPage.HOLDER_CODES;

      assertThat(InventoryPage.decodeMaxWeight(codeSet)).isBetween(weight * 3 / 4 + 1, weight);
    }
    assertThat(InventoryPage.decodeMaxWeight(InventoryPage.HOLDER_CODES)).isZero();
  }

  @Test
  void sectionTakesOnlyWholePages() {
    SectionBuilder section = new SectionBuilder();
    IntStream.range(0, 40).forEach(index -> section.addEntry(Field.PAGES, index));
    InventoryPage page = InventoryPage.createPage(0, 0, 60, offset -> 1);

    assertThat(List.of(section.addPage(page), section.addPage(page))).containsExactly(true, false);
  }
}
