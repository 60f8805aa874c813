package org.vikela.cli.blackbox;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The devices and contacts of a run. Its traffic comes from the clients. */
interface ContactScenario {
  /** Returns the devices in the order in which a skewed choice favors them. */
  List<String> listDevices();

  void writeFiles(Path directory) throws IOException;
}
