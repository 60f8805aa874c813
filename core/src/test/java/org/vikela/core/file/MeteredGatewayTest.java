package org.vikela.core.file;

/**
 * Repeats {@link UplinkGatewayTest}, whose uplinks are those of release 0.5.0, on metered sessions.
 */
class MeteredGatewayTest extends UplinkGatewayTest {
  MeteredGatewayTest() {
    network.getRadio().useMeteredUplinks();
  }
}
