package org.vikela.core.file.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.content.ChunkHash;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.kernel.DeviceSettings;

/** An entry of release 0.3.0 ends the title's other names. */
class RenamedTitleTest {
  private static final FileDescriptor DESCRIPTOR =
      new FileDescriptor(new FileId(1, 0, 0, 0), 100, new byte[ChunkHash.BYTES]);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oldNameStaysEndedWheneverTheWithdrawalOfTheNewOneArrives(int withdrawalIndex) {
    LogId version1Log = new LogId(0, 1, 0);
    List<Listing> listings = new ArrayList<>();
    for (String name : List.of("draft.pdf", "dosage.pdf")) {
      listings.add(
          createListing(
              version1Log, name, TitleStatement.VERSION_1_REVISION, PublishOptions.NO_EXPIRY));
    }
    listings.add(withdrawalIndex, createListing(new LogId(0, 1, 1), "dosage.pdf", 1_001, 0));
    Title title = new Title(0, DESCRIPTOR, DeviceSettings.DEFAULT.fileScale());

    listings.forEach(title::addListing);

    assertThat(title.getListings()).extracting(Listing::name).containsExactly("dosage.pdf");
    assertThat(title.isLive()).isFalse();
  }

  @Test
  void oldNameStaysEndedIfTheReplacedHandsetsLogArrivesLast() {
    Title title = new Title(0, DESCRIPTOR, DeviceSettings.DEFAULT.fileScale());
    title.addListing(createVersion1Listing(2, "dosage.pdf"));
    title.addListing(createListing(new LogId(0, 2, 1), "dosage.pdf", 1_001, 0));

    title.addListing(createVersion1Listing(1, "draft.pdf"));

    assertThat(title.getListings()).extracting(Listing::name).containsExactly("dosage.pdf");
  }

  private static Listing createVersion1Listing(long incarnation, String name) {
    return createListing(
        new LogId(0, incarnation, 0),
        name,
        TitleStatement.VERSION_1_REVISION,
        PublishOptions.NO_EXPIRY);
  }

  private static Listing createListing(LogId log, String name, long revision, long ttlMicros) {
    TitleStatement statement =
        new TitleStatement(
            DESCRIPTOR,
            new Labels(name, "", "", ""),
            revision,
            ttlMicros,
            null,
            List.of(),
            "",
            null,
            0,
            0,
            "",
            List.of(),
            List.of(),
            0,
            0,
            List.of());
    return Listing.fromStatement(log, statement, PublishOptions.NO_EXPIRY);
  }
}
