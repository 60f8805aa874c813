package org.vikela.scenario.generate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;

/** One pass over the notes, day by day. Holds one day's submission times at most. */
final class NoteTraffic {
  private static final double URGENT_PROBABILITY = 0.1;
  private static final double SENDER_RATE_SIGMA = 0.8;
  private static final double COLLEAGUE_DISTANCE_SHAPE = 0.5;
  private static final int MIN_SIZE_BYTES = 1_000;
  private static final int MAX_SIZE_BYTES = 5_000;

  /** A worker's correspondent, with its percentage of urgent and of routine notes. */
  private enum Route {
    TO_CLINIC(62, 35),
    TO_POST(20, 25),
    TO_HOSPITAL(12, 5),
    TO_SUPERVISOR(3, 14),
    FROM_CLINIC(3, 12),
    TO_COLLEAGUE(0, 8),
    TO_NATIONAL_HOSPITAL(0, 1);

    private final int urgentPercent;
    private final int routinePercent;

    Route(int urgentPercent, int routinePercent) {
      this.urgentPercent = urgentPercent;
      this.routinePercent = routinePercent;
    }
  }

  private static final Route[] ROUTES = Route.values();
  private static final double[] URGENT_WEIGHTS =
      Sampler.accumulateWeights(ROUTES.length, index -> ROUTES[index].urgentPercent);
  private static final double[] ROUTINE_WEIGHTS =
      Sampler.accumulateWeights(ROUTES.length, index -> ROUTES[index].routinePercent);

  private record Worker(int device, Village village) {}

  private final Population population;
  private final TrafficSpec spec;
  private final Sampler sampler;
  private final List<Worker> workers = new ArrayList<>();
  private final double[] workerWeights;
  private List<Attendance> attendances = List.of();
  private int attendeeNoteCount;

  NoteTraffic(Population population, TrafficSpec spec) {
    this.population = population;
    this.spec = spec;
    sampler = new Sampler(spec.seed(), "notes");
    for (Village village : population.villages) {
      village.workers().forEach(device -> workers.add(new Worker(device, village)));
    }
    population.hamletWorkers.forEach(
        device -> workers.add(new Worker(device, population.villages.get(0))));
    workerWeights =
        Sampler.accumulateWeights(
            workers.size(), index -> sampler.nextLogNormal(0, SENDER_RATE_SIGMA));
  }

  /** Appends urgent notes between random pairs of {@code rows}, sent while both are present. */
  NoteTraffic addAttendeeNotes(List<Attendance> rows, int noteCount) {
    attendances = rows;
    attendeeNoteCount = noteCount;
    return this;
  }

  void emitNotes(Consumer<Note> consumer) {
    double notesPerWeekday =
        spec.notesPerDeviceDay() * population.devices.size() / Sampler.MEAN_ACTIVITY;
    int rowIndex = 0;
    for (int day = 0; day < spec.dayCount(); day++) {
      double[] daytimes = new double[(int) Math.round(notesPerWeekday * Sampler.getActivity(day))];
      Arrays.setAll(daytimes, index -> sampler.nextDaytime());
      Arrays.sort(daytimes);
      for (double daytime : daytimes) {
        Note note = sampleNote(rowIndex, Sampler.roundToMicros(day * Sampler.DAY_S + daytime));
        if (note.sender() != note.destination()) {
          consumer.accept(note);
          rowIndex = Math.incrementExact(rowIndex);
        }
      }
    }
    for (int index = 0; index < attendeeNoteCount; index++) {
      consumer.accept(sampleAttendeeNote(Math.addExact(rowIndex, index)));
    }
  }

  private Note sampleAttendeeNote(int rowIndex) {
    List<Attendance> pair = sampler.nextSubset(attendances, 2);
    Attendance sender = pair.get(0);
    Attendance destination = pair.get(1);
    double seconds =
        sampler.nextUniform(
            Micros.toSeconds(Math.max(sender.startMicros(), destination.startMicros())),
            Micros.toSeconds(Math.min(sender.endMicros(), destination.endMicros())));
    return new Note(
        rowIndex,
        Sampler.roundToMicros(seconds),
        sender.device(),
        destination.device(),
        sampler.nextInt(MIN_SIZE_BYTES, MAX_SIZE_BYTES),
        true,
        spec.urgentTtlMicros());
  }

  private Note sampleNote(int rowIndex, long timeMicros) {
    int workerIndex = sampler.nextWeightedIndex(workerWeights);
    Worker worker = workers.get(workerIndex);
    boolean urgent = sampler.nextBoolean(URGENT_PROBABILITY);
    Route route = ROUTES[sampler.nextWeightedIndex(urgent ? URGENT_WEIGHTS : ROUTINE_WEIGHTS)];
    int sender = route == Route.FROM_CLINIC ? worker.village.clinic() : worker.device;
    int destination =
        switch (route) {
          case TO_CLINIC -> worker.village.clinic();
          case TO_POST -> worker.village.post();
          case TO_HOSPITAL -> worker.village.hospital();
          case TO_SUPERVISOR -> worker.village.supervisor();
          case FROM_CLINIC -> worker.device;
          case TO_COLLEAGUE -> sampleColleague(workerIndex);
          case TO_NATIONAL_HOSPITAL -> population.getNationalHospital();
        };
    int sizeBytes = sampler.nextInt(MIN_SIZE_BYTES, MAX_SIZE_BYTES);
    long ttlMicros = urgent ? spec.urgentTtlMicros() : spec.routineTtlMicros();
    return new Note(rowIndex, timeMicros, sender, destination, sizeBytes, urgent, ttlMicros);
  }

  private int sampleColleague(int workerIndex) {
    long distance = sampler.nextSign() * Math.round(sampler.nextPareto(COLLEAGUE_DISTANCE_SHAPE));
    return workers.get(Math.floorMod(workerIndex + distance, workers.size())).device;
  }
}
