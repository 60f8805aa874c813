package org.vikela.node.program;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.vikela.core.identity.CatalogCut;
import org.vikela.core.identity.CatalogCuts;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.Scope;
import org.vikela.core.identity.ScopeSet;
import org.vikela.core.identity.Standing;
import org.vikela.node.client.ApiException;
import org.vikela.node.client.DeviceClient;
import org.vikela.runtime.store.DataDirectory;

/** Signs former publishers' {@link CatalogCut}s from the catalog of a running device. */
public record CutSigner(Path programDirectory, DeviceClient client, Consumer<String> eventLog) {
  private static final String CHANGES_PATH = "/v1/catalog/changes";

  private static final String MISSING_DISTRICTS =
      "this device lacks the catalog of a district in which that publisher may have signed; use a hub or a device with no district";

  /** How many of a revoked handset's latest kept changes a first cut reports. */
  private static final int REPORTED_CHANGE_COUNT = 5;

  /** Returns the latest entry of each handset of {@code deviceId} that has lost its right. */
  public List<Member> listFormerHandsets(String deviceId) throws IOException {
    return new CatalogCuts(readRoster())
        .listFormerPublishers().stream()
            .filter(handset -> handset.enrolment().deviceId().equals(deviceId))
            .toList();
  }

  /** Returns the device's changes by {@code handset}, in their order of arrival. */
  public List<JsonNode> listChanges(Member handset) throws IOException {
    return selectChanges(fetchChanges(handset), handset);
  }

  /**
   * As {@link #listChanges}, but refuses a device whose catalog cannot be the source of a cut with
   * {@code state}. A cut suspends, and a final one deletes, whatever the result lacks.
   */
  public List<JsonNode> listChangesForCut(Member handset, CatalogCut.State state)
      throws IOException {
    Roster roster = readRoster();
    try {
      Member device = requireEnrolledDevice(roster);
      if (state == CatalogCut.State.FINAL && !hasAllLogs(roster, device, handset)) {
        throw new IllegalArgumentException(MISSING_DISTRICTS);
      }
      return listConfirmedChanges(handset);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("no cut was signed: " + e.getMessage(), e);
    }
  }

  private List<JsonNode> listConfirmedChanges(Member handset) throws IOException {
    JsonNode listing = fetchChanges(handset);
    if (listing.path("catalog_empty").asBoolean()) {
      throw new IllegalArgumentException(
          "this device has no catalog yet; let it meet a peer, or use another");
    } else if (!listing.path("catalog_confirmed").asBoolean()) {
      throw new IllegalArgumentException(
          "this device was restored, and its catalog may be old; let it meet a peer, or use another");
    }
    return selectChanges(listing, handset);
  }

  /** Logs a warning if the device does not replicate every log that {@code handset} can have. */
  public void warnOfMissingDistricts(Member handset) throws IOException {
    Roster roster = readRoster();
    Member device = roster.findMember(client.getJson("/v1/status").path("device_id").asText());
    if (device != null && !hasAllLogs(roster, device, handset)) {
      eventLog.accept(
          "Warning: " + MISSING_DISTRICTS + ". A first cut suspends what is not listed.");
    }
  }

  /**
   * Signs a cut that keeps {@code kept} and suspends {@code suspended}. The changes in neither stay
   * as the previous cut has them, since another device may have been its source.
   */
  public void signCut(
      Member handset, List<JsonNode> kept, List<JsonNode> suspended, CatalogCut.State state)
      throws IOException {
    try (ProgramDirectory program = ProgramDirectory.open(programDirectory)) {
      program.changeRoster(
          authority -> {
            Set<Long> hashes =
                new HashSet<>(
                    authority
                        .getCuts()
                        .getCut(handset.index(), handset.generation())
                        .entryHashes());
            hashes.removeAll(collectHashes(suspended));
            hashes.addAll(collectHashes(kept));
            authority.signCut(handset, new CatalogCut(state, hashes));
            return handset;
          });
    }
  }

  /**
   * Signs the first cut of each former publisher that has none, and returns whether it signed any.
   * A failure is only logged, so that no revocation waits for a catalog.
   */
  boolean signMissingCuts(Roster roster) {
    List<Member> handsets = new CatalogCuts(roster).listPublishersWithoutCut();
    if (handsets.isEmpty()) {
      return false;
    }
    try {
      Member device = requireEnrolledDevice(roster);
      List<Member> outsiders = new ArrayList<>(handsets);
      outsiders.removeIf(handset -> hasAllLogs(roster, device, handset));
      if (!outsiders.isEmpty()) {
        reportMissingCuts(outsiders, MISSING_DISTRICTS);
        handsets.removeAll(outsiders);
      }
      if (!handsets.isEmpty()) {
        signFirstCuts(roster, handsets);
      }
      return !handsets.isEmpty();
    } catch (IOException | IllegalArgumentException e) {
      reportMissingCuts(handsets, String.valueOf(e.getMessage()));
      return false;
    }
  }

  /** A publisher in no district can sign in any, and one that has moved has signed in several. */
  private static boolean hasAllLogs(Roster roster, Member device, Member publisher) {
    ScopeSet scopes = ScopeSet.forDevice(device.index(), getScope(device), roster.getSettings());
    return scopes.all()
        || (!ScopeSet.forDevice(publisher.index(), getScope(publisher), roster.getSettings()).all()
            && roster.listEntries(publisher.index()).stream()
                .allMatch(entry -> scopes.containsScope(getScope(entry.getMember()))));
  }

  private static Scope getScope(Member member) {
    return Scope.fromDistrict(member.enrolment().district());
  }

  private void reportMissingCuts(List<Member> handsets, String reason) {
    eventLog.accept(
        "Warning: no cut of library changes was signed for %s: %s. Until a later push or 'vikela program cut' signs one, devices may hide a revoked publisher's titles, and accept a retired one's new titles"
            .formatted(
                handsets.stream()
                    .map(handset -> handset.enrolment().deviceId())
                    .distinct()
                    .collect(Collectors.joining(", ")),
                reason));
  }

  /** Logs each handset of which the device suspends changes, unless its cut is final. */
  void reportSuspendedChanges() throws IOException {
    JsonNode changes;
    try {
      changes = client.getJson(CHANGES_PATH).path("changes");
    } catch (ApiException e) {
      // An earlier release suspends nothing.
      return;
    }
    if (changes.isEmpty()) {
      return;
    }
    Roster roster = readRoster();
    CatalogCuts cuts = new CatalogCuts(roster);
    changes
        .valueStream()
        .collect(
            Collectors.groupingBy(
                change -> Map.entry(change.path("publisher").asText(), getGeneration(change)),
                LinkedHashMap::new,
                Collectors.counting()))
        .forEach(
            (handset, changeCount) -> {
              Member device = roster.findMember(handset.getKey());
              if (device == null
                  || cuts.getCut(device.index(), handset.getValue()).state()
                      != CatalogCut.State.FINAL) {
                eventLog.accept(
                    "Suspended library changes of %s: %d. Review them with '%s'."
                        .formatted(
                            handset.getKey(),
                            changeCount,
                            formatCommand(handset.getKey(), handset.getValue())));
              }
            });
  }

  private void signFirstCuts(Roster roster, List<Member> handsets) throws IOException {
    Map<Member, List<JsonNode>> keptByHandset = new LinkedHashMap<>();
    for (Member handset : handsets) {
      keptByHandset.put(handset, selectFirstCut(roster, handset));
    }
    try (ProgramDirectory program = ProgramDirectory.open(programDirectory)) {
      program.changeRoster(
          authority -> {
            keptByHandset.forEach(
                (handset, kept) -> {
                  // Another command may have signed one since the roster was read.
                  if (authority
                      .getCuts()
                      .getCut(handset.index(), handset.generation())
                      .isMissing()) {
                    authority.signCut(
                        handset, new CatalogCut(CatalogCut.State.SIGNED, collectHashes(kept)));
                  }
                });
            return keptByHandset;
          });
    }
    keptByHandset.forEach(
        (handset, kept) -> reportFirstCut(handset, kept, isRevoked(roster, handset)));
  }

  /**
   * Keeps all that the device has, except what it may have got since the handset's revocation was
   * signed. That is only a proposal: the theft was earlier, and a later cut corrects it either way.
   */
  private List<JsonNode> selectFirstCut(Roster roster, Member handset) throws IOException {
    List<JsonNode> changes = listConfirmedChanges(handset);
    if (!isRevoked(roster, handset)) {
      return changes;
    }
    long elapsedMillis =
        System.currentTimeMillis()
            - new CatalogCuts(roster)
                .getRevocationWallMillis(handset.index(), handset.generation());
    // A date before the signing has been set back since, and so proves nothing.
    long requiredAgeMillis = elapsedMillis < 0 ? Long.MAX_VALUE : elapsedMillis;
    return changes.stream()
        .takeWhile(change -> change.path("min_age_ms").asLong(Long.MAX_VALUE) >= requiredAgeMillis)
        .toList();
  }

  private void reportFirstCut(Member handset, List<JsonNode> kept, boolean revoked) {
    String deviceId = handset.enrolment().deviceId();
    eventLog.accept(
        "Signed a cut that keeps %d of %s's library changes. Back up %s."
            .formatted(kept.size(), deviceId, ProgramDirectory.getRosterFile(programDirectory)));
    if (revoked && !kept.isEmpty()) {
      eventLog.accept(
          "If a thief made any, suspend them with '%s'. The latest are:"
              .formatted(formatCommand(deviceId, handset.generation())));
      kept.stream()
          .skip(Math.max(0, kept.size() - REPORTED_CHANGE_COUNT))
          .map(change -> "  " + change.path("kind").asText() + " " + change.path("label").asText())
          .forEach(eventLog);
    }
  }

  /** A withdrawn handset has not received the catalog's latest entries, and passes on no cut. */
  private Member requireEnrolledDevice(Roster roster) throws IOException {
    JsonNode status = client.getJson("/v1/status");
    Member latest = roster.findMember(status.path("device_id").asText());
    if (latest == null
        || latest.revoked()
        || latest.generation() > Member.getGenerationOf(status.path("incarnation").asLong())) {
      throw new IllegalArgumentException("this device is not enrolled");
    }
    return latest;
  }

  private JsonNode fetchChanges(Member handset) throws IOException {
    String deviceId = URLEncoder.encode(handset.enrolment().deviceId(), StandardCharsets.UTF_8);
    try {
      return client.getJson(CHANGES_PATH + "?publisher=" + deviceId);
    } catch (ApiException e) {
      if (e.getStatus() == 404) {
        throw new IllegalArgumentException("this device runs a release without cuts", e);
      }
      throw e;
    }
  }

  Roster readRoster() throws IOException {
    return DataDirectory.readRoster(ProgramDirectory.getRosterFile(programDirectory));
  }

  private String formatCommand(String deviceId, int generation) {
    return "vikela program cut %s %s --handset %d"
        .formatted(programDirectory, deviceId, generation + 1);
  }

  private static boolean isRevoked(Roster roster, Member handset) {
    return roster.getStanding(handset.index(), handset.generation()) == Standing.REVOKED;
  }

  private static List<JsonNode> selectChanges(JsonNode listing, Member handset) {
    return listing
        .path("changes")
        .valueStream()
        .filter(change -> getGeneration(change) == handset.generation())
        .toList();
  }

  private static int getGeneration(JsonNode change) {
    return change.path("handset").asInt() - 1;
  }

  private static Set<Long> collectHashes(List<JsonNode> changes) {
    return changes.stream()
        .map(change -> Long.parseUnsignedLong(change.path("hash").asText(), 16))
        .collect(Collectors.toSet());
  }
}
