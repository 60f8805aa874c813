package org.vikela.replay.engine;

import static org.vikela.replay.time.EventQueue.NEVER;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.handset.NumberedOperation;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.radio.Medium;
import org.vikela.replay.radio.Radio;
import org.vikela.replay.state.Condition;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;
import org.vikela.replay.state.ProcessState;
import org.vikela.replay.state.TimedEvent;
import org.vikela.replay.state.WorkloadItem;
import org.vikela.replay.time.EventQueue;

/** A device during a stay: its faults, the input of its next step, and when that step is due. */
final class Participant {
  private final Stay stay;
  private final EventQueue queue;
  private final Medium medium;
  private final StepQueue.Slot slot;
  private final long commitMicros;
  private final long latencyMicros;
  private final Sensors sensors;
  private final Radio radio;
  private final Deque<WorkloadItem> workload;

  /** Sorted by time; events of equal time keep the order in which the radio produced them. */
  private final List<TimedEvent> events;

  private final List<NumberedOperation> operations;
  private List<RadioCommand> commands;
  private Condition condition;
  private boolean booted;
  private boolean bootedChanged;
  private boolean ended;
  private long nextTimerMicros;
  private long busyUntilMicros;
  private long peakStateBytes;

  /** The last step's {@link DeviceOutput#coalescingMicros}; 0 until the stay's first step. */
  private long coalescingMicros;

  Participant(
      RunContext run,
      Stay stay,
      Handover handover,
      EventQueue queue,
      Medium medium,
      StepQueue steps) {
    this.stay = stay;
    this.queue = queue;
    this.medium = medium;
    slot = steps.allocateSlot(this, stay.device());
    commitMicros = run.settings().commitMicros();
    latencyMicros = run.settings().radio().link().latencyMicros();
    ProcessState process = handover.state().process();
    workload = new ArrayDeque<>(handover.workload());
    events = new ArrayList<>(process.backlog().events());
    operations = new ArrayList<>(process.backlog().operations());
    commands = process.backlog().commands();
    condition = process.condition();
    booted = process.booted();
    nextTimerMicros = process.nextTimerMicros();
    busyUntilMicros = process.busyUntilMicros();
    peakStateBytes = process.peakStateBytes();
    sensors = new Sensors(run, stay.device(), process.clockOriginMicros());
    radio = medium.attachRadio(handover, stay.startMicros(), this::addEvents);
  }

  /**
   * Starts the stay. The totals are also recorded at {@code warmupMicros}, unless that is 0 or
   * after the stay.
   */
  void beginStay(long warmupMicros) {
    updatePower();
    scheduleWorkloadItem();
    if (warmupMicros > 0) {
      scheduleWithinStay(warmupMicros, this::recordWarmupTotals);
    }
    scheduleCommands();
    updateDueTime();
  }

  /** Returns whether a step may run at {@code timeMicros} before the event queue gets there. */
  boolean canStepAhead(long timeMicros) {
    return booted && (workload.isEmpty() || workload.element().timeMicros() > timeMicros);
  }

  void requestStep(long timeMicros) {
    nextTimerMicros = Math.min(nextTimerMicros, timeMicros);
    updateDueTime();
  }

  /** Restarts the clock and the radio if the step at {@code timeMicros} is a boot. */
  void prepareBoot(long timeMicros) {
    if (!booted) {
      sensors.restartClock(timeMicros);
      radio.restartRadio();
      events.clear();
    }
  }

  /** Takes the events that have arrived by {@code timeMicros}. Touches no other participant. */
  HandsetRequest beginStep(long timeMicros) {
    List<RadioEvent> arrived = new ArrayList<>(events.size());
    while (arrived.size() < events.size()
        && events.get(arrived.size()).timeMicros() <= timeMicros) {
      arrived.add(events.get(arrived.size()).event());
    }
    events.subList(0, arrived.size()).clear();
    radio.countStep();
    if (hasChargedEvent(arrived) || (booted && nextTimerMicros <= timeMicros)) {
      radio.settleLedger().wakeProcessor(timeMicros, hasLinkEvent(arrived));
    }
    return new HandsetRequest(
        stay.device(),
        timeMicros,
        sensors.takeReading(timeMicros, condition.wallStepMicros(), radio.settleLedger()),
        !booted,
        condition.diskFull(),
        operations.isEmpty() ? List.of() : List.copyOf(operations),
        arrived);
  }

  /**
   * Applies the reply to a step. Touches no other participant.
   *
   * @return whether {@link #scheduleStepActions} must follow
   */
  boolean endStep(long timeMicros, HandsetReply reply) {
    boolean wasBooted = booted;
    if (reply instanceof HandsetReply.Stepped stepped) {
      DeviceOutput output = stepped.output();
      booted = true;
      operations.clear();
      commands = output.commands();
      if (!commands.isEmpty()) {
        radio.settleLedger().wakeProcessor(timeMicros, false);
      }
      setTimer(timeMicros, output.nextTimerMicros());
      coalescingMicros = output.coalescingMicros();
      busyUntilMicros = timeMicros + output.commitCount() * commitMicros;
      peakStateBytes = Math.max(peakStateBytes, stepped.stateBytes());
    } else {
      booted = false;
      busyUntilMicros = Math.max(timeMicros + 1, ((HandsetReply.Unavailable) reply).retryMicros());
    }
    bootedChanged = booted != wasBooted;
    updateDueTime();
    return bootedChanged || !commands.isEmpty();
  }

  /** Adds the effects of the step at {@code timeMicros} on the radio to the event queue. */
  void scheduleStepActions(long timeMicros) {
    if (bootedChanged) {
      queue.scheduleAction(timeMicros, this::updatePower);
    }
    scheduleCommands();
  }

  /** Switches the radio off and removes it from every contact, for an early {@link #endStay}. */
  void leaveRange() {
    booted = false;
    commands = List.of();
    updatePower();
    medium.leaveRange(radio);
  }

  void endStay() {
    medium.detachRadio(radio);
    slot.release();
    ended = true;
  }

  void recordTotals() {
    radio.settleLedger().recordTotals(peakStateBytes);
  }

  DeviceState exportState() {
    return new DeviceState(
        stay.device(),
        queue.getNowMicros(),
        new ProcessState(
            condition,
            booted,
            sensors.getClock().originMicros(),
            nextTimerMicros,
            busyUntilMicros,
            peakStateBytes,
            new ProcessState.Backlog(List.copyOf(operations), List.copyOf(events), commands)),
        radio.exportState(),
        radio.settleLedger().exportState());
  }

  /** A device learns of coverage for free. */
  private static boolean hasChargedEvent(List<RadioEvent> arrived) {
    for (RadioEvent event : arrived) {
      if (!(event instanceof RadioEvent.NetworkChanged)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasLinkEvent(List<RadioEvent> arrived) {
    for (RadioEvent event : arrived) {
      if (!(event instanceof RadioEvent.AdvertHeard
          || event instanceof RadioEvent.NetworkChanged)) {
        return true;
      }
    }
    return false;
  }

  /** Replaces the timer. An unchanged timer keeps its alarm, however near that is. */
  private void setTimer(long timeMicros, long monotonicMicros) {
    long timerMicros = Math.max(timeMicros + 1, sensors.toTrueMicros(monotonicMicros));
    if (timerMicros != nextTimerMicros) {
      nextTimerMicros = timerMicros;
      radio.chargeTimer(
          timeMicros,
          timerMicros,
          monotonicMicros - sensors.getClock().toMonotonicMicros(timeMicros));
    }
  }

  /** Adds events that have one arrival time. */
  private void addEvents(List<TimedEvent> added) {
    int index = events.size();
    while (index > 0 && events.get(index - 1).timeMicros() > added.get(0).timeMicros()) {
      index--;
    }
    events.addAll(index, added);
    if (index == 0) {
      updateDueTime();
    }
  }

  private void updateDueTime() {
    if (ended) {
      return;
    }
    long eventMicros = events.isEmpty() ? NEVER : events.get(0).timeMicros();
    long inputMicros =
        booted && operations.isEmpty() ? roundUpToTick(Math.min(nextTimerMicros, eventMicros)) : 0;
    long dueMicros = Math.max(inputMicros, Math.max(busyUntilMicros, queue.getNowMicros()));
    boolean ready = condition.isRunning() && commands.isEmpty() && dueMicros < stay.endMicros();
    slot.setDueTime(ready ? dueMicros : NEVER);
  }

  /**
   * Applies {@link #coalescingMicros}. Ticks are in true time and in phase with a crowd's scan
   * reports, so all steps of one interval form one batch.
   */
  private long roundUpToTick(long timeMicros) {
    return coalescingMicros == 0 || timeMicros >= stay.endMicros()
        ? timeMicros
        : timeMicros + Math.floorMod(latencyMicros - timeMicros, coalescingMicros);
  }

  /** Passes the last step's commands to the radio when its commits are durable. */
  private void scheduleCommands() {
    if (!commands.isEmpty()) {
      scheduleWithinStay(busyUntilMicros, this::executeCommands);
    }
  }

  private void executeCommands() {
    commands.forEach(command -> medium.executeCommand(radio, command));
    commands = List.of();
    updateDueTime();
  }

  private void scheduleWorkloadItem() {
    if (!workload.isEmpty()) {
      scheduleWithinStay(workload.element().timeMicros(), this::applyWorkloadItem);
    }
  }

  private void recordWarmupTotals() {
    if (!ended) {
      recordTotals();
    }
  }

  private void applyWorkloadItem() {
    if (ended) {
      return;
    }
    WorkloadItem item = workload.remove();
    if (item instanceof WorkloadItem.ChangeCondition change) {
      if (change.condition().crashCount() != condition.crashCount()) {
        booted = false;
        commands = List.of();
      }
      condition = change.condition();
      updatePower();
    } else {
      operations.add(((WorkloadItem.SubmitOperation) item).operation());
    }
    scheduleWorkloadItem();
    updateDueTime();
  }

  private void updatePower() {
    radio.setPowered(booted && condition.isRunning() && !condition.radioOff());
  }

  private void scheduleWithinStay(long timeMicros, Runnable action) {
    if (timeMicros < stay.endMicros()) {
      queue.scheduleAction(timeMicros, action);
    }
  }
}
