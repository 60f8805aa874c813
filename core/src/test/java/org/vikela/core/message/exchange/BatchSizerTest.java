package org.vikela.core.message.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;

class BatchSizerTest {
  private final BatchSizer sizer = new BatchSizer();

  @Test
  void slowBatchShrinksTheSizeAndFastBatchRestoresIt() {
    sizer.recordBatch(200_000, 20 * Micros.SECOND, true);
    assertThat(sizer.getBatchBytes()).isEqualTo(20_000);

    sizer.recordBatch(20_000, 70 * Micros.MILLISECOND, true);
    assertThat(sizer.getBatchBytes()).isEqualTo(BatchSizer.MAX_BYTES);
  }

  @Test
  void acknowledgementBehindFileChunksDoesNotShrinkTheSize() {
    sizer.recordBatch(3_000, 2 * Micros.SECOND, true);

    assertThat(sizer.getBatchBytes()).isEqualTo(BatchSizer.MAX_BYTES);
  }

  @Test
  void cutNeverGrowsTheSize() {
    sizer.recordBatch(100_000, Micros.MINUTE, false);
    sizer.recordBatch(BatchSizer.MIN_BYTES, 0, false);

    assertThat(sizer.getBatchBytes()).isEqualTo(BatchSizer.MIN_BYTES);
  }
}
