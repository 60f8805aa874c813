package org.vikela.runtime.store;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreKey;

/**
 * Merges sorted rows into a tree, by writing new copies of the nodes that change. It reads no other
 * node, except a neighbour that a nearly empty one is joined with.
 */
final class TreeUpdate {
  /** Returns the row, with its blob, or the deletion of a key. */
  interface RowLoader {
    Row loadRow(StoreKey key) throws IOException;
  }

  private final NodeFile file;
  private final List<StoreKey> keys;
  private final RowLoader loader;
  private int keyIndex = -1;
  private byte @Nullable [] nextKey;
  private int maxReleasedSectors;
  private Predicate<NodePointer> relocationTest = node -> false;

  /** {@code keys} are distinct and ascending. */
  TreeUpdate(NodeFile file, List<StoreKey> keys, RowLoader loader) {
    this.file = file;
    this.keys = keys;
    this.loader = loader;
    advanceKey();
  }

  /** Makes the update also copy the nodes that pass {@code test}, as their ancestors must. */
  TreeUpdate withRelocation(Predicate<NodePointer> test) {
    relocationTest = test;
    return this;
  }

  boolean isFinished() {
    return nextKey == null;
  }

  /**
   * Applies further rows to the tree at {@code root}, until the transaction has released {@code
   * maxSectors}. Returns the new root.
   */
  @Nullable NodePointer applyRows(
      DatabaseHeader database, @Nullable NodePointer root, int maxSectors) throws IOException {
    maxReleasedSectors = maxSectors;
    TreeBuilder builder = new TreeBuilder(file, database);
    byte[] endKey = KeyEncoding.encodeFirstKey(KeyEncoding.END_TABLE_ID);
    if (root == null) {
      addRowsBelow(endKey, builder);
    } else if (isStale(root, endKey)) {
      copyNode(root, endKey, builder);
    } else {
      return root;
    }
    return builder.finishTree();
  }

  /** The keys of the node are below {@code endKey}. */
  private void copyNode(NodePointer pointer, byte[] endKey, TreeBuilder builder)
      throws IOException {
    TreeNode node = file.takeNode(pointer);
    if (node.isLeaf()) {
      mergeLeaf(node, file.readBlobs(pointer, node), endKey, builder);
      return;
    }
    for (int index = 0; index < node.getEntryCount(); index++) {
      NodePointer child = node.getChild(index);
      byte[] childEndKey = index + 1 < node.getEntryCount() ? node.getKey(index + 1) : endKey;
      if (isStale(child, childEndKey) || builder.hasUnderfullNode(node.getLevel())) {
        copyNode(child, childEndKey, builder);
      } else {
        builder.addSubtree(node.getLevel(), node.getEntry(index, Row.NO_BYTES), child);
      }
    }
  }

  private void mergeLeaf(TreeNode leaf, byte[] blobs, byte[] endKey, TreeBuilder builder)
      throws IOException {
    for (int index = 0; index < leaf.getEntryCount(); index++) {
      boolean isReplaced = false;
      int order;
      while (!isReplaced
          && nextKey != null
          && hasBudget()
          && (order = leaf.compareKey(index, nextKey)) >= 0) {
        isReplaced = order == 0;
        int tableId = keys.get(keyIndex).tableId();
        builder.setAppending(leaf.compareKey(index, KeyEncoding.encodeFirstKey(tableId + 1)) >= 0);
        addNextRow(nextKey, builder);
      }
      if (!isReplaced) {
        builder.addRow(leaf.getEntry(index, blobs));
      }
    }
    addRowsBelow(endKey, builder);
  }

  private void addRowsBelow(byte[] endKey, TreeBuilder builder) throws IOException {
    while (nextKey != null && hasBudget() && KeyEncoding.compareKeys(nextKey, endKey) < 0) {
      builder.setAppending(true);
      addNextRow(nextKey, builder);
    }
  }

  private void addNextRow(byte[] encodedKey, TreeBuilder builder) throws IOException {
    Row row = loader.loadRow(keys.get(keyIndex));
    if (!row.descriptor().isDeleted()) {
      builder.addRow(TreeEntry.ofRow(encodedKey, row));
    }
    advanceKey();
  }

  private boolean isStale(NodePointer node, byte[] endKey) {
    return hasBudget()
        && (relocationTest.test(node)
            || (nextKey != null && KeyEncoding.compareKeys(nextKey, endKey) < 0));
  }

  /** Once this is false, it stays so for the transaction, which thus applies a prefix of rows. */
  private boolean hasBudget() {
    return file.getSectors().getReleasedCount() < maxReleasedSectors;
  }

  private void advanceKey() {
    nextKey = ++keyIndex < keys.size() ? KeyEncoding.encodeKey(keys.get(keyIndex)) : null;
  }
}
