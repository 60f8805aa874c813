package org.vikela.node.kiss;

import java.io.IOException;
import org.vikela.core.platform.ModemProfile;

/** What differs between kinds of KISS modem. An {@link IOException} ends the connection. */
sealed interface Firmware permits PlainFirmware, MeshCoreFirmware {
  ModemProfile getProfile();

  /** Gives the modem the parameters on which {@link #getProfile} relies. */
  void configureModem(KissConnection connection) throws IOException, InterruptedException;

  /** Throws if the modem is known to have lost its connection or its parameters. */
  void checkModem(KissConnection connection) throws IOException, InterruptedException;

  /** Returns once {@code bytes} have left the air, or the modem has dropped them. */
  void transmitFrame(KissConnection connection, byte[] bytes)
      throws IOException, InterruptedException;
}
