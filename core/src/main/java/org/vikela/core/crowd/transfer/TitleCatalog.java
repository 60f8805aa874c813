package org.vikela.core.crowd.transfer;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.file.catalog.KeyOrder;
import org.vikela.core.file.transfer.BlockExchange;
import org.vikela.core.platform.RadioProfile;

/** Resolves the title tags and inventory pages of beacons in this device's catalog. */
public final class TitleCatalog {
  /** A title of the catalog. */
  public record Entry(long key, Segments segments) {}

  private final BlockExchange blocks;
  private final KeyOrder keys;
  private final RadioProfile radio;
  private CatalogPages pages;

  public TitleCatalog(BlockExchange blocks, RadioProfile radio) {
    this.blocks = blocks;
    this.radio = radio;
    keys = blocks.getKeyOrder();
    pages = new CatalogPages(keys);
  }

  public int getTitleCount() {
    return keys.getCount();
  }

  public CatalogPages getPages() {
    if (pages.getCatalogSize() != keys.getCount()) {
      pages = new CatalogPages(keys);
    }
    return pages;
  }

  public @Nullable Entry findTitle(int titleTag) {
    int position = keys.findCeilingPosition(TitleTags.toLowestKey(titleTag));
    return position < keys.getCount() && TitleTags.toTag(keys.getKey(position)) == titleTag
        ? getTitle(position)
        : null;
  }

  /** Returns the title at {@code position} in key order. */
  public Entry getTitle(int position) {
    long key = keys.getKey(position);
    return new Entry(key, new Segments(Objects.requireNonNull(blocks.findLayout(key)), radio));
  }

  BlockExchange getBlocks() {
    return blocks;
  }
}
