package org.vikela.scenario.bound;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.vikela.scenario.Contact;
import org.vikela.scenario.ContactGraph;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Gathering;
import org.vikela.scenario.Scenario;

/**
 * Bounds the scored requests that can be met. For any partition of the devices, a title that a
 * group requests and does not publish must cross that group's contacts and gatherings, within its
 * energy. The partitions tried are single devices, villages, and ever larger unions of villages,
 * each joined to the one that it has the most contact time with.
 *
 * <p>The bound is optimistic: it knows every future request, gives each group the whole airtime of
 * its links, and takes storage and distribution inside a group to be free.
 */
public final class RequestBound {
  private final Scenario scenario;
  private final List<Contact> contacts;
  private final TransferLimits limits;
  private final List<FileRequest> scoredRequests;

  public RequestBound(Scenario scenario, TransferLimits limits) {
    this.scenario = scenario;
    contacts =
        new ContactGraph(scenario.devices().size(), scenario.contacts(), List.of())
            .addUplinks(scenario.coverage(), scenario.header())
            .contacts();
    this.limits = limits;
    scoredRequests =
        scenario.requests().stream()
            .filter(
                request -> scenario.header().isScored(request.timeMicros(), request.expiryMicros()))
            .toList();
  }

  public int getScoredCount() {
    return scoredRequests.size();
  }

  /** Returns a number of scored requests that every policy leaves unmet. */
  public double computeMinimumUnmetCount() {
    double unmetCount = computeUnmetCount(IntStream.range(0, scenario.devices().size()).toArray());
    Map<String, Integer> villageIndexes = new HashMap<>();
    int[] groups =
        scenario.devices().stream()
            .mapToInt(
                device ->
                    villageIndexes.computeIfAbsent(
                        device.village(), village -> villageIndexes.size()))
            .toArray();
    do {
      unmetCount = Math.max(unmetCount, computeUnmetCount(groups));
    } while (mergeGroups(groups));
    return unmetCount;
  }

  private double computeUnmetCount(int[] groups) {
    Map<Integer, Cut> cuts = new TreeMap<>();
    IntFunction<Cut> cutOf =
        device -> cuts.computeIfAbsent(groups[device], group -> new Cut(limits));
    IntStream.range(0, groups.length).mapToObj(cutOf).forEach(Cut::addDevice);
    for (Contact contact : listCrossingContacts(groups)) {
      for (int device : List.of(contact.deviceA(), contact.deviceB())) {
        cutOf
            .apply(device)
            .addLink(contact.startMicros(), contact.endMicros(), contact.bytesPerSecond());
      }
    }
    for (Gathering gathering : scenario.gatherings()) {
      List<Cut> present =
          gathering.attendances().stream()
              .map(row -> cutOf.apply(row.device()))
              .distinct()
              .toList();
      if (present.size() > 1) {
        present.forEach(
            cut ->
                cut.addLink(gathering.startMicros(), gathering.endMicros(), Contact.DEFAULT_RATE));
      }
    }
    for (FileRequest request : scoredRequests) {
      cutOf
          .apply(request.device())
          .addRequest(request, Objects.requireNonNull(scenario.fileSizes().get(request.fileId())));
    }
    scenario.publications().forEach(row -> cutOf.apply(row.publisher()).removeTitle(row.fileId()));
    return cuts.values().stream().mapToDouble(Cut::computeUnmetCount).sum();
  }

  /** Joins each group to its closest one, and returns whether any two were joined. */
  private boolean mergeGroups(int[] groups) {
    Map<Integer, Map<Integer, Long>> contactMicros = new TreeMap<>();
    for (Contact contact : listCrossingContacts(groups)) {
      for (int device : List.of(contact.deviceA(), contact.deviceB())) {
        contactMicros
            .computeIfAbsent(groups[device], group -> new TreeMap<>())
            .merge(
                groups[contact.getPeer(device)],
                contact.endMicros() - contact.startMicros(),
                Long::sum);
      }
    }
    int[] labels = IntStream.range(0, groups.length).toArray();
    contactMicros.forEach(
        (group, peers) -> {
          int oldLabel = labels[group];
          int newLabel =
              labels[Collections.max(peers.entrySet(), Map.Entry.comparingByValue()).getKey()];
          Arrays.setAll(labels, index -> labels[index] == oldLabel ? newLabel : labels[index]);
        });
    Arrays.setAll(groups, device -> labels[groups[device]]);
    return !contactMicros.isEmpty();
  }

  private List<Contact> listCrossingContacts(int[] groups) {
    return contacts.stream()
        .filter(contact -> groups[contact.deviceA()] != groups[contact.deviceB()])
        .toList();
  }
}
