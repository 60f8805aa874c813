package org.vikela.replay.cluster.demo;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.vikela.history.HistoryReader;
import org.vikela.history.HistoryRecord.Commit;
import org.vikela.history.HistoryRecord.ReceiptReceived;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.Scenario;

/** Follows notes through the history of a small run while it is being written. Thread-safe. */
public final class NoteTracker {
  private final Path historyDirectory;
  private final Scenario scenario;
  private final List<Contact> links;

  public NoteTracker(Path historyDirectory, Scenario scenario) {
    this.historyDirectory = historyDirectory;
    this.scenario = scenario;
    links = new ArrayList<>(scenario.contacts());
    for (int device = 0; device < scenario.devices().size(); device++) {
      if (scenario.devices().get(device).hub()) {
        for (Coverage row : scenario.coverage()) {
          links.add(new Contact(row.startMicros(), row.endMicros(), row.device(), device));
        }
      }
    }
  }

  /** Returns the contacts, and each interval of coverage as a contact with each hub. */
  public List<Contact> getLinks() {
    return links;
  }

  /** Returns every note, oldest first. Reads the whole history. */
  public List<NoteProgress> listProgress() {
    Set<Commit> commits =
        new TreeSet<>(
            Comparator.comparingLong(Commit::timeMicros)
                .thenComparingInt(Commit::device)
                .thenComparingLong(Commit::ordinal));
    List<ReceiptReceived> receipts = new ArrayList<>();
    for (Path part : HistoryReader.listParts(historyDirectory)) {
      HistoryReader.readPart(
          part,
          record -> {
            if (record instanceof Commit commit) {
              commits.add(commit);
            } else if (record instanceof ReceiptReceived receipt) {
              receipts.add(receipt);
            }
          });
    }
    StepCollector collector = new StepCollector(scenario, links);
    commits.forEach(collector::addCommit);
    receipts.forEach(collector::addReceipt);
    return collector.listProgress();
  }
}
