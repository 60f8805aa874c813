package org.vikela.runtime.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.store.port.FilePort;

/**
 * Writes a tree from rows and existing subtrees, which arrive in key order. It holds at most about
 * three nodes of each level on the heap.
 */
final class TreeBuilder {
  /** Only a leaf with a single blob is larger. A header fills at most one sector. */
  static final int MAX_NODE_SECTORS = 8;

  private static final double MIN_LOAD = 0.25;
  private static final double MAX_BUFFERED_LOAD = 3;

  /** A node may end this early, if that leaves less of its last sector empty. */
  private static final double MIN_SHARE_OF_LOAD = 0.6;

  /** The entries of one level that are not yet in a node. */
  private static final class Buffer {
    final List<TreeEntry> entries = new ArrayList<>();
    int headerBytes = TreeNode.EMPTY_HEADER_BYTES;
    int blobBytes;

    void countEntry(TreeEntry entry, int sign) {
      headerBytes += sign * entry.headerBytes();
      blobBytes += sign * entry.blobBytes();
    }

    /** Returns the number of full nodes that the entries make. */
    double getLoad() {
      return Math.max(headerBytes, (2.0 * headerBytes + blobBytes) / MAX_NODE_SECTORS)
          / FilePort.SECTOR_BYTES;
    }
  }

  private final NodeFile file;
  private final DatabaseHeader database;
  private final List<Buffer> buffers = new ArrayList<>();
  private @Nullable NodePointer lastChild;
  private boolean isAppending = true;

  /** The nodes get the generation after that of {@code database}. */
  TreeBuilder(NodeFile file, DatabaseHeader database) {
    this.file = file;
    this.database = database;
  }

  /** Rows that are appended to a table fill their leaves; others are divided evenly. */
  void setAppending(boolean appending) {
    isAppending = appending;
  }

  void addRow(TreeEntry row) throws IOException {
    addEntry(0, row);
  }

  /** Adds {@code child}, whose {@code entry} belongs in a node of {@code level}. */
  void addSubtree(int level, TreeEntry entry, NodePointer child) throws IOException {
    for (int lowerLevel = 0; lowerLevel < level; lowerLevel++) {
      flushLevel(lowerLevel);
    }
    lastChild = child;
    addEntry(level, entry);
  }

  /** Returns whether {@link #addSubtree} at {@code level} would write a nearly empty node. */
  boolean hasUnderfullNode(int level) {
    for (int lowerLevel = 0; lowerLevel < level; lowerLevel++) {
      Buffer buffer = getBuffer(lowerLevel);
      if (!buffer.entries.isEmpty() && buffer.getLoad() < MIN_LOAD) {
        return true;
      }
    }
    return false;
  }

  /** Writes the remaining nodes, and returns the root, or null if there are no rows. */
  @Nullable NodePointer finishTree() throws IOException {
    flushLevel(0);
    for (int level = 1; countChildren() > 1; level++) {
      flushLevel(level);
    }
    return lastChild;
  }

  private int countChildren() {
    return buffers.stream().mapToInt(buffer -> buffer.entries.size()).sum();
  }

  private Buffer getBuffer(int level) {
    while (buffers.size() <= level) {
      buffers.add(new Buffer());
    }
    return buffers.get(level);
  }

  private void addEntry(int level, TreeEntry entry) throws IOException {
    Buffer buffer = getBuffer(level);
    buffer.entries.add(entry);
    buffer.countEntry(entry, 1);
    while (buffer.getLoad() > MAX_BUFFERED_LOAD && buffer.entries.size() > 2) {
      writeNode(level, 1);
    }
  }

  private void flushLevel(int level) throws IOException {
    Buffer buffer = getBuffer(level);
    while (!buffer.entries.isEmpty()) {
      double load = buffer.getLoad();
      writeNode(level, load > 1 && load < 2 && !isAppending ? load / 2 : 1);
    }
  }

  private void writeNode(int level, double maxLoad) throws IOException {
    Buffer buffer = getBuffer(level);
    int count =
        buffer.getLoad() <= maxLoad
            ? buffer.entries.size()
            : Math.max(level == 0 ? 1 : 2, chooseEntryCount(buffer.entries, maxLoad));
    List<TreeEntry> entries = buffer.entries.subList(0, Math.min(count, buffer.entries.size()));
    NodePointer child = file.writeNode(database, level, entries);
    byte[] firstKey = TreeNode.readKey(entries.get(0).header(), entries.get(0).headerOffset());
    entries.forEach(entry -> buffer.countEntry(entry, -1));
    entries.clear();
    lastChild = child;
    addEntry(level + 1, TreeEntry.ofChild(firstKey, child));
  }

  private static int chooseEntryCount(List<TreeEntry> entries, double maxLoad) {
    Buffer node = new Buffer();
    int bestCount = 0;
    double bestFill = 0;
    for (int count = 1; count <= entries.size(); count++) {
      node.countEntry(entries.get(count - 1), 1);
      if (node.getLoad() > maxLoad) {
        break;
      }
      double fill =
          node.getLoad() < MIN_SHARE_OF_LOAD * maxLoad
              ? 0
              : (2.0 * node.headerBytes + node.blobBytes)
                  / TreeNode.countSectors(node.headerBytes, node.blobBytes);
      if (fill >= bestFill) {
        bestFill = fill;
        bestCount = count;
      }
    }
    return bestCount;
  }
}
