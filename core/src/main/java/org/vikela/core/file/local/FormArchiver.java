package org.vikela.core.file.local;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.vikela.core.app.FormArchive;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.storage.ContentReader;

/** Archives a blank form in the commit that deletes it, since its submissions need its labels. */
record FormArchiver(FormArchive archive, ContentReader reader) {
  private static final String XFORMS_NAMESPACE = "www.w3.org/2002/xforms";

  /**
   * Archives the whole {@code title} if it may be a form. A form of release 0.3.0 has no content
   * key, so only its copy tells its version, and an empty copy records that a file was no form.
   */
  void archiveIfForm(Title title) {
    boolean hasContentKey =
        title.getListings().stream().anyMatch(listing -> !listing.labels().contentKey().isEmpty());
    if (title.getSizeBytes() > FormArchive.MAX_FORM_BYTES
        || title.getListings().stream().noneMatch(FormArchiver::hasFormSuffix)
        || (hasContentKey && title.getMainListing().isWithdrawn())
        || archive.findForm(title.getId()) != null) {
      return;
    }
    List<byte[]> chunks = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < title.getLayout().getChunkCount(); chunkIndex++) {
      byte[] chunk = reader.readChunk(title, chunkIndex, /* readAgain= */ false);
      if (chunk == null) {
        return;
      } else if (chunkIndex == 0 && !hasContentKey && !hasXformsNamespace(chunk)) {
        break;
      }
      chunks.add(chunk);
    }
    archive.saveForm(title.getId(), FormArchive.compressForm(chunks));
  }

  static boolean hasFormSuffix(Listing listing) {
    return listing.name().toLowerCase(Locale.ROOT).endsWith(FormArchive.FORM_SUFFIX);
  }

  /** Removing the zero bytes makes the ASCII of UTF-16 and UTF-32 searchable. */
  private static boolean hasXformsNamespace(byte[] chunk) {
    return new String(chunk, StandardCharsets.ISO_8859_1)
        .replace("\0", "")
        .contains(XFORMS_NAMESPACE);
  }
}
