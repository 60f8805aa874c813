package org.vikela.core.discovery.schedule;

import java.util.List;
import org.vikela.core.platform.WakeCycle;

/** One way to run the radio. */
public interface WakePattern {
  /** Returns the largest clock difference at which a peer with the same pattern is still met. */
  double getToleranceSeconds();

  /**
   * Returns the wake cycles for the slot clock {@code phase}.
   *
   * @param formerPhase a replaced slot clock that some peers may still follow
   * @param stagger from 0 to 1 and fixed for a device, so that neighbors do not probe at once
   */
  List<WakeCycle> createCycles(
      RadioCosts costs, SlotPhase phase, SlotPhase formerPhase, double stagger);
}
