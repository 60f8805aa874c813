package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestDevice;

/**
 * Records which commits each disk has, so that a fault excuses only what it erased. Checks that a
 * device whose counter reveals a disk fault fences itself before it does anything else.
 */
final class DiskHistory implements NetworkObserver {
  private final World world;
  private final Map<TestDevice, Commit> heads = new HashMap<>();
  private final IdentityHashMap<MemoryStore, Commit> snapshotHeads = new IdentityHashMap<>();
  private final List<Commit> commits = new ArrayList<>();
  private final Set<Commit> erasedCommits = new HashSet<>();
  private final Map<TestDevice, MemoryStore> staleImages = new HashMap<>();
  private final Set<TestDevice> fenceDueDevices = new HashSet<>();

  DiskHistory(World world) {
    this.world = world;
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    if (batch.events().stream().anyMatch(Fenced.class::isInstance)) {
      staleImages.remove(device);
      fenceDueDevices.remove(device);
    }
    checkFenced(device);
    Commit commit =
        getHead(device)
            .createChild(
                commits.size(), World.getGeneration(device), staleImages.containsKey(device));
    commits.add(commit);
    heads.put(device, commit);
  }

  @Override
  public void onFrameSent(TestDevice sender, TestDevice receiver, Frame frame) {
    checkFenced(sender);
  }

  @Override
  public void onStepCompleted(TestDevice device) {
    if (!device.getStore().isFull()) {
      checkFenced(device);
    }
  }

  void checkFenced(TestDevice device) {
    world.assertTrue(!fenceDueDevices.contains(device), "a due fence is missing", device);
  }

  MemoryStore takeSnapshot(TestDevice device) {
    MemoryStore snapshot = device.getStore().takeSnapshot();
    snapshotHeads.put(snapshot, getHead(device));
    return snapshot;
  }

  /** Records that {@code device} starts next with {@code snapshot} and its present counter. */
  void recordRestore(TestDevice device, MemoryStore snapshot) {
    Commit previous = getHead(device);
    Commit restored = snapshotHeads.getOrDefault(snapshot, Commit.ROOT);
    commits.stream()
        .filter(commit -> previous.includesCommit(commit) && !restored.includesCommit(commit))
        .forEach(erasedCommits::add);
    heads.put(device, restored);
    staleImages.remove(device);
    fenceDueDevices.remove(device);
    long counter = device.getCounter().read();
    long lead = Kernel.readCommitNumber(snapshot) - counter;
    if (counter == CommitCounter.LOST
        || (lead != 0 && lead != 1)
        || (counter + lead > 0 && restored.generation < World.getGeneration(device))) {
      fenceDueDevices.add(device);
    } else if (world.rewoundCounters.contains(device)) {
      // A rewound counter repeats its numbers, so a store of another branch can match it.
      staleImages.put(device, snapshot);
    }
  }

  /** Returns the last commit on the present disk of {@code device}. */
  Commit getHead(TestDevice device) {
    return heads.getOrDefault(device, Commit.ROOT);
  }

  boolean hasCommit(TestDevice device, Commit commit) {
    return getHead(device).includesCommit(commit);
  }

  /** Returns whether any fault has erased {@code commit}, which a later restore may have undone. */
  boolean wasErased(Commit commit) {
    return erasedCommits.contains(commit);
  }

  /** Returns the image that {@code device} was restored to with its counter, until it fences. */
  @Nullable MemoryStore findStaleImage(TestDevice device) {
    return staleImages.get(device);
  }

  /** Returns false while the disk refuses the commit of a due fence. */
  boolean canLoad(TestDevice device) {
    return !device.getStore().isFull()
        || (!fenceDueDevices.contains(device)
            && device.getCounter().read() <= Kernel.readCommitNumber(device.getStore()));
  }
}
