package org.vikela.core.session;

import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.RadioCommand;

/** The wake cycles and beacon that features have set. Changes reach the radio once a step. */
public final class RadioPlan {
  private final Kernel kernel;
  private final Membership membership;
  private final Map<BeaconSection, byte[]> sections = new EnumMap<>(BeaconSection.class);
  private RadioCommand.SetSchedule schedule =
      new RadioCommand.SetSchedule(Collections.emptyList(), 0);
  private RadioCommand.@Nullable SetSchedule override;
  private RadioCommand.@Nullable SetSchedule submitted;
  private boolean beaconChanged = true;

  RadioPlan(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
  }

  /** Returns the listening policy's schedule, whether or not it is overridden. */
  public RadioCommand.SetSchedule getSchedule() {
    return schedule;
  }

  public void setSchedule(RadioCommand.SetSchedule next) {
    schedule = next;
  }

  /** Runs {@code next} instead of the listening policy's schedule, until it is set to null. */
  public void setOverride(RadioCommand.@Nullable SetSchedule next) {
    override = next;
  }

  public boolean isOverridden() {
    return override != null;
  }

  public void setBeaconSection(BeaconSection section, byte[] content) {

    beaconChanged |= !Arrays.equals(sections.put(section, content), content);
  }

  void flush() {
    if (beaconChanged) {
      beaconChanged = false;
      kernel.submit(new RadioCommand.SetBeacon(BeaconCodec.encode(membership, sections)));
    }
    RadioCommand.SetSchedule effective = override != null ? override : schedule;
    if (!Objects.equals(effective, submitted)) {
      kernel.submit(effective);
    }
    submitted = effective;
  }
}
