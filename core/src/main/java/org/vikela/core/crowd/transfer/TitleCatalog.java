package org.vikela.core.crowd.transfer;

import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.transfer.BlockExchange;
import org.vikela.core.platform.RadioProfile;

/** Resolves the title tags of beacons in this device's catalog. */
public record TitleCatalog(BlockExchange blocks, RadioProfile radio) {
  /** A title of the catalog. */
  public record Entry(long key, Segments segments) {}

  public @Nullable Entry findTitle(int titleTag) {
    OptionalLong key = blocks.findCeilingKey(TitleTags.toLowestKey(titleTag));
    if (!key.isPresent() || TitleTags.toTag(key.getAsLong()) != titleTag) {
      return null;
    }
    FileLayout layout = Objects.requireNonNull(blocks.findLayout(key.getAsLong()));
    return new Entry(key.getAsLong(), new Segments(layout, radio));
  }
}
