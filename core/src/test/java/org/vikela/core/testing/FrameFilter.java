package org.vikela.core.testing;

/** Rewrites frames in the order in which they are sent. */
@FunctionalInterface
public interface FrameFilter {
  byte[] filterFrame(TestDevice sender, byte[] frame);
}
