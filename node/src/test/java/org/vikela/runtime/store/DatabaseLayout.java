package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where the nodes of a database are. The root is the first interior node. */
record DatabaseLayout(List<NodePointer> interiorNodes, List<NodePointer> leaves) {
  static DatabaseLayout read(Path directory) throws IOException {
    DatabaseLayout layout = new DatabaseLayout(new ArrayList<>(), new ArrayList<>());
    try (NodeFile file = new NodeFile(new SystemFiles(), directory.resolve(Database.FILE_NAME))) {
      layout.addSubtree(
          file, Objects.requireNonNull(DatabaseHeader.findLatest(file.getHandle())).root());
    }
    return layout;
  }

  /** Returns the sectors of the database's header and of all its nodes. */
  int[] listUsedSectors() {
    return IntStream.concat(
            IntStream.range(0, SectorMap.FIRST_NODE_SECTOR),
            Stream.concat(interiorNodes.stream(), leaves.stream())
                .flatMapToInt(node -> IntStream.range(node.sector(), node.getEndSector())))
        .toArray();
  }

  private void addSubtree(NodeFile file, NodePointer pointer) throws IOException {
    TreeNode node = file.readNode(pointer);
    (node.isLeaf() ? leaves : interiorNodes).add(pointer);
    for (int index = 0; !node.isLeaf() && index < node.getEntryCount(); index++) {
      addSubtree(file, node.getChild(index));
    }
  }
}
