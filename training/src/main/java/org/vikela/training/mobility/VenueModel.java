package org.vikela.training.mobility;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.generate.Sampler;
import org.vikela.scenario.generate.TraceTraffic;

/**
 * People who mix in one place for a few days, as at a training course or in a hospital. Unlike
 * villagers they have no daily habits, and they come and go. Each venue draws its own parameters.
 */
final class VenueModel {
  private static final long CONTACT_MICROS = 20 * Micros.PER_SECOND;
  private static final double TICK_HOURS = 1.0 / 6;
  private static final double OPENING_HOUR = 8;
  private static final double CLOSING_HOUR = 20;
  private static final int NOTE_COUNT = 12_000;

  private record Person(int index, int group, double sociability, double attendance) {}

  private record Stay(Person person, double startHour, double endHour) {}

  private final Sampler random;
  private final List<Person> people = new ArrayList<>();
  private final List<Contact> contacts = new ArrayList<>();
  private final int[] lastPartners;
  private final double contactsPerHour;
  private final double repeatProbability;
  private final double outsiderAcceptance;

  private VenueModel(Sampler random) {
    this.random = random;
    lastPartners = new int[(int) random.nextLogUniform(50, 400)];
    Arrays.setAll(lastPartners, index -> index);
    contactsPerHour = random.nextLogUniform(0.15, 4);
    repeatProbability = random.nextUniform(0.1, 0.6);
    outsiderAcceptance = random.nextLogUniform(0.02, 1);
    int groupSize = random.nextInt(4, 25);
    double sigma = random.nextUniform(0.4, 1.2);
    for (int index = 0; index < lastPartners.length; index++) {
      people.add(
          new Person(index, index / groupSize, sampleLogNormal(sigma), random.nextUniform(0.6, 1)));
    }
  }

  static Scenario generateScenario(Sampler random) {
    VenueModel venue = new VenueModel(random);
    int dayCount = random.nextInt(2, 2 + (int) (3 / venue.contactsPerHour));
    IntStream.range(0, dayCount).forEach(venue::addDay);
    Contact.sortAndMerge(venue.contacts);
    double notesPerDeviceDay = (double) NOTE_COUNT / dayCount / venue.people.size();
    return new TraceTraffic(random.nextInt(100, 1 << 30), notesPerDeviceDay, OptionalInt.of(0))
        .generateScenario(
            venue.people.stream().map(person -> "person-" + person.index()).toList(),
            venue.contacts)
        .load();
  }

  private void addDay(int day) {
    List<Stay> stays = new ArrayList<>();
    for (Person person : people) {
      double hour = OPENING_HOUR + 2 * random.nextExponential(1);
      double endHour =
          random.nextUniform(0, 1) < person.attendance()
              ? CLOSING_HOUR - 2 * random.nextExponential(1)
              : 0;
      while (hour < endHour) {
        double stayEndHour = Math.min(endHour, hour + 2 * random.nextExponential(1));
        stays.add(new Stay(person, hour, stayEndHour));
        hour = stayEndHour + random.nextExponential(1);
      }
    }
    for (int tick = 0; tick < (CLOSING_HOUR - OPENING_HOUR) / TICK_HOURS; tick++) {
      double hour = OPENING_HOUR + tick * TICK_HOURS;
      addTick(
          day * Micros.PER_DAY + Math.round(hour * Micros.PER_HOUR),
          stays.stream()
              .filter(stay -> stay.startHour() <= hour && hour < stay.endHour())
              .map(Stay::person)
              .toList());
    }
  }

  private void addTick(long startMicros, List<Person> present) {
    double[] cumulativeWeights =
        Sampler.accumulateWeights(present.size(), index -> present.get(index).sociability());
    double totalWeight = present.isEmpty() ? 0 : cumulativeWeights[present.size() - 1];
    double contactCount = totalWeight * contactsPerHour * TICK_HOURS * sampleLogNormal(0.7);
    for (int count = (int) (contactCount + random.nextUniform(0, 1)); count > 0; count--) {
      Person person = samplePerson(present, cumulativeWeights);
      Person partner = people.get(lastPartners[person.index()]);
      if (random.nextUniform(0, 1) >= repeatProbability || !present.contains(partner)) {
        do {
          partner = samplePerson(present, cumulativeWeights);
        } while (partner.group() != person.group()
            && random.nextUniform(0, 1) >= outsiderAcceptance);
      }
      if (!partner.equals(person)) {
        lastPartners[person.index()] = partner.index();
        lastPartners[partner.index()] = person.index();
        long micros = startMicros + Math.round(random.nextUniform(0, TICK_HOURS) * Micros.PER_HOUR);
        contacts.add(new Contact(micros, micros + CONTACT_MICROS, person.index(), partner.index()));
      }
    }
  }

  private Person samplePerson(List<Person> present, double[] cumulativeWeights) {
    return present.get(random.nextWeightedIndex(cumulativeWeights));
  }

  /** Returns a factor with a mean of 1. */
  private double sampleLogNormal(double sigma) {
    return random.nextLogNormal(-sigma * sigma / 2, sigma);
  }
}
