package org.vikela.training;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;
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

  private final SplittableRandom random;
  private final List<Person> people = new ArrayList<>();
  private final List<Contact> contacts = new ArrayList<>();
  private final int[] lastPartners;
  private final double contactsPerHour;
  private final double repeatProbability;
  private final double outsiderAcceptance;

  private VenueModel(SplittableRandom random) {
    this.random = random;
    lastPartners = new int[(int) sampleLogUniform(40, 250)];
    Arrays.setAll(lastPartners, index -> index);
    contactsPerHour = sampleLogUniform(0.3, 6);
    repeatProbability = random.nextDouble(0.1, 0.6);
    outsiderAcceptance = sampleLogUniform(0.02, 1);
    int groupSize = random.nextInt(4, 25);
    double sigma = random.nextDouble(0.4, 1.2);
    for (int index = 0; index < lastPartners.length; index++) {
      people.add(
          new Person(index, index / groupSize, sampleLogNormal(sigma), random.nextDouble(0.6, 1)));
    }
  }

  static Scenario generateScenario(SplittableRandom random) {
    VenueModel venue = new VenueModel(random);
    int dayCount = 2 + random.nextInt(1 + (int) (6 / venue.contactsPerHour));
    IntStream.range(0, dayCount).forEach(venue::addDay);
    Contact.sortAndMerge(venue.contacts);
    double notesPerDeviceDay = (double) NOTE_COUNT / dayCount / venue.people.size();
    return new TraceTraffic(random.nextLong(), notesPerDeviceDay, OptionalInt.of(0))
        .generateScenario(
            venue.people.stream().map(person -> "person-" + person.index()).toList(),
            venue.contacts)
        .load();
  }

  private void addDay(int day) {
    List<Stay> stays = new ArrayList<>();
    for (Person person : people) {
      double hour = OPENING_HOUR + 2 * random.nextExponential();
      double endHour =
          random.nextDouble() < person.attendance()
              ? CLOSING_HOUR - 2 * random.nextExponential()
              : 0;
      while (hour < endHour) {
        double stayEndHour = Math.min(endHour, hour + 2 * random.nextExponential());
        stays.add(new Stay(person, hour, stayEndHour));
        hour = stayEndHour + random.nextExponential();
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
    double[] cumulativeWeights = new double[present.size()];
    double totalWeight = 0;
    for (int index = 0; index < cumulativeWeights.length; index++) {
      totalWeight += present.get(index).sociability();
      cumulativeWeights[index] = totalWeight;
    }
    double contactCount = totalWeight * contactsPerHour * TICK_HOURS * sampleLogNormal(0.7);
    for (int count = (int) (contactCount + random.nextDouble()); count > 0; count--) {
      Person person = samplePerson(present, cumulativeWeights);
      Person partner = people.get(lastPartners[person.index()]);
      if (random.nextDouble() >= repeatProbability || !present.contains(partner)) {
        do {
          partner = samplePerson(present, cumulativeWeights);
        } while (partner.group() != person.group() && random.nextDouble() >= outsiderAcceptance);
      }
      if (!partner.equals(person)) {
        lastPartners[person.index()] = partner.index();
        lastPartners[partner.index()] = person.index();
        long micros = startMicros + Math.round(random.nextDouble(TICK_HOURS) * Micros.PER_HOUR);
        contacts.add(new Contact(micros, micros + CONTACT_MICROS, person.index(), partner.index()));
      }
    }
  }

  private Person samplePerson(List<Person> present, double[] cumulativeWeights) {
    int found =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[present.size() - 1]));
    return present.get(found < 0 ? -found - 1 : found);
  }

  /** Returns a factor with a mean of 1. */
  private double sampleLogNormal(double sigma) {
    return StrictMath.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
  }

  private double sampleLogUniform(double minimum, double maximum) {
    return minimum * StrictMath.pow(maximum / minimum, random.nextDouble());
  }
}
