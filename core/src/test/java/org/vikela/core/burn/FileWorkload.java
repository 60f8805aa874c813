package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/** Sends alerts, and publishes, assigns, requests and ends files that exceed one cache. */
final class FileWorkload {
  static final long CACHE_BYTES = 100_000;

  private static final int MAX_FILE_BYTES = 60_000;

  /** A title whose publication was confirmed. It is live until {@code endMicros}. */
  static final class Title {
    final FileId id;
    final byte[] content;
    final TestDevice publisher;
    final int publisherGeneration;
    final long publishedMicros;

    /** The publisher's last commit when the publication was confirmed. */
    Commit commit = Commit.ROOT;

    /** The districts of which one has the title in its catalog. The empty name is the nation. */
    final Set<String> possibleDistricts = new TreeSet<>();

    String name;
    long endMicros;

    /** Whether it has a lifetime or was withdrawn. */
    boolean mayHaveEnded;

    /** The version that replaced it, or may have if its publisher crashed in the call. */
    @Nullable Title successor;

    Title(FileId id, byte[] content, TestDevice publisher, long publishedMicros, long ttlMicros) {
      this.id = id;
      this.content = content;
      name = id.toHex();
      mayHaveEnded = ttlMicros != PublishOptions.NO_EXPIRY;
      this.publisher = publisher;
      publisherGeneration = World.getGeneration(publisher);
      this.publishedMicros = publishedMicros;
      endMicros =
          ttlMicros == PublishOptions.NO_EXPIRY ? Long.MAX_VALUE : publishedMicros + ttlMicros;
    }

    /** Returns whether the title is certainly national, or of {@code district}. */
    boolean isListedIn(String district) {
      return possibleDistricts.stream()
          .allMatch(other -> other.isEmpty() || other.equals(district));
    }

    @Override
    public String toString() {
      return "title "
          + id
          + " of "
          + publisher
          + ", live from "
          + publishedMicros
          + " to "
          + endMicros;
    }
  }

  private final World world;
  private final List<Title> titles = new ArrayList<>();

  FileWorkload(World world) {
    this.world = world;
  }

  List<Title> getTitles() {
    return titles;
  }

  void runRandomCall() {
    int choice = world.random.nextInt(14);
    if (choice < 3 || titles.isEmpty()) {
      publishFile(world.pickDevice(), null);
      return;
    }
    Title title = world.pickFrom(titles);
    if (choice >= 12 && title.successor == null) {
      publishFile(title.publisher, title);
    } else if (choice == 3) {
      title.mayHaveEnded = true;
      title.endMicros = Math.min(title.endMicros, world.network.getNowMicros());
      world.tryCall(title.publisher, services -> services.files().withdrawFile(title.id));
    } else {
      requestFile(
          world.pickDevice(),
          title,
          world.pickLogUniform(Micros.HOUR, NoteWorkload.MAX_TTL_MICROS));
    }
  }

  void requestFile(TestDevice device, Title title, long ttlMicros) {
    world.tryCall(device, services -> services.files().requestFile(title.id, ttlMicros));
  }

  void publishFile(TestDevice publisher, @Nullable Title replaced) {
    byte[] content = new byte[world.random.nextInt(MAX_FILE_BYTES / 4, MAX_FILE_BYTES)];
    world.random.nextBytes(content);
    long ttlMicros =
        world.random.nextInt(3) > 0
            ? PublishOptions.NO_EXPIRY
            : world.pickLogUniform(Micros.HOUR, NoteWorkload.MAX_TTL_MICROS);

    long nowMicros = world.network.getNowMicros();
    Title title =
        new Title(
            FileId.fromBytes(Hashes.computeSha256(content)),
            content,
            publisher,
            nowMicros,
            ttlMicros);

    if (replaced != null) {
      title.name = replaced.name;
      title.possibleDistricts.addAll(replaced.possibleDistricts);
      replaced.successor = title;
      replaced.endMicros = Math.min(replaced.endMicros, nowMicros);
    }
    world
        .tryCall(
            publisher,
            services -> {
              title.possibleDistricts.add(services.membership().getSelf().enrolment().district());
              return TestApp.publishFile(services, title.name, content, ttlMicros);
            })
        .ifPresent(
            id -> {
              title.commit = world.disks.getHead(publisher);
              titles.add(title);
            });
    if (content[0] % 4 == 0) {
      world.tryCall(
          publisher, services -> services.files().assignFile(title.id, Audience.EVERYONE));
    } else if (content[0] % 4 == 1) {
      world.tryCall(
          publisher,
          services ->
              services
                  .files()
                  .getAlerts()
                  .sendAlert(title.name, Audience.EVERYONE, PublishOptions.MAX_TTL_MICROS));
    }
  }
}
