package org.vikela.core.testing;

import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.WriteBatch;

/** Watches a {@link TestNetwork}. */
public interface NetworkObserver {
  /** {@code batch} is durable. The device is inside a step, so only its store may be read. */
  default void onCommit(TestDevice device, WriteBatch batch) {}

  /** A unicast frame left {@code sender}; it may not arrive. */
  default void onFrameSent(TestDevice sender, TestDevice receiver, Frame frame) {}

  /** A step has ended without a crash, and {@link TestDevice#read} may be called. */
  default void onStepCompleted(TestDevice device) {}

  default void onRadioCommand(TestDevice device, RadioCommand command) {}
}
