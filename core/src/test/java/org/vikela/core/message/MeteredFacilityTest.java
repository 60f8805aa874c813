package org.vikela.core.message;

/**
 * Repeats {@link FacilityUplinkTest}, whose uplinks are those of release 0.5.0, on metered
 * sessions.
 */
class MeteredFacilityTest extends FacilityUplinkTest {
  MeteredFacilityTest() {
    network.getRadio().useMeteredUplinks();
  }
}
