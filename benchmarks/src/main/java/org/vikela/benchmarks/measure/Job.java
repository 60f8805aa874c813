package org.vikela.benchmarks.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;

/** One measurement that can run on any machine. */
interface Job {
  String name();

  /** The cores to reserve. A job that needs more than the machine has runs alone. */
  int coreCount();

  /** Returns rows of scalars, each with a {@code scenario} and a {@code variant}. */
  List<ObjectNode> measureRows(JobShell shell) throws IOException, InterruptedException;
}
