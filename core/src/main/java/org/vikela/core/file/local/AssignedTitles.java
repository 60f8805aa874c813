package org.vikela.core.file.local;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.app.FormArchive;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.Listing;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.catalog.VillageSet;
import org.vikela.core.file.model.AssignedItem;
import org.vikela.core.file.model.Audience;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileNames;
import org.vikela.core.file.model.MediaNames;
import org.vikela.core.file.storage.ContentReader;
import org.vikela.core.file.storage.Copies;
import org.vikela.core.identity.Scope;
import org.vikela.core.identity.ScopeSet;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.XmlEvents;
import org.xml.sax.Attributes;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Derives from the catalog who must have each title, and stores nothing. A version passes its
 * assignment to the files it requires. A replaced version has the audience of its latest version.
 */
final class AssignedTitles {
  private final Catalog catalog;
  private final Copies copies;
  private final ContentReader reader;
  private final Audiences audiences;

  /** By a form and an ended media name: whether the form's text has the name. */
  private final Map<List<Object>, Boolean> mentions = new HashMap<>();

  private @Nullable Map<Title, VillageSet> villagesByTitle;
  private @Nullable Map<Title, VillageSet> statedVillagesByTitle;
  private long catalogChangeCount;
  private Scope resolvedScope = Scope.NATION;

  AssignedTitles(Catalog catalog, Copies copies, ContentReader reader, Audiences audiences) {
    this.reader = reader;
    this.catalog = catalog;
    this.copies = copies;
    this.audiences = audiences;
  }

  /** Returns whether {@code title}, which may have ended, is assigned to this device. */
  boolean isAssignedToSelf(Title title) {
    VillageSet villages = getVillagesByTitle().get(title);
    return villages != null && audiences.includesSelf(villages);
  }

  boolean isAssigned(Title title) {
    VillageSet villages = getVillagesByTitle().get(title);
    return villages != null && !villages.equals(VillageSet.EMPTY);
  }

  /** Includes other districts' assignments, which do not apply to this device. */
  Audience getAudience(Title title) {
    clearOutdatedResults();
    if (statedVillagesByTitle == null) {
      statedVillagesByTitle = resolveAssignments(ScopeSet.ALL);
    }
    return audiences.toAudience(statedVillagesByTitle.getOrDefault(title, VillageSet.EMPTY));
  }

  /** Returns the live titles that are assigned to this device and are not whole. */
  List<Title> listMissingTitles() {
    List<Title> titles = new ArrayList<>(getVillagesByTitle().keySet());
    titles.removeIf(title -> !title.isLive() || copies.isWhole(title) || !isAssignedToSelf(title));
    return titles;
  }

  List<AssignedItem> listItems() {
    List<AssignedItem> items = new ArrayList<>();
    getVillagesByTitle()
        .forEach(
            (title, villages) -> {
              if (title.isLive() && isAssigned(title)) {
                items.add(
                    new AssignedItem(
                        title.getKey(),
                        title.getId(),
                        title.getMainListing().name(),
                        audiences.toAudience(villages),
                        copies.isWhole(title)
                            && !catalog.hasEndedRequirement(title)
                            && catalog.listRequiredTitles(title).stream().allMatch(copies::isWhole)
                            && title.getListings().stream()
                                .anyMatch(
                                    listing ->
                                        listing.isLive() && !lacksUnlistedMedia(title, listing)),
                        false));
              }
            });
    return items;
  }

  /**
   * Returns whether {@code form} has no content key, as under release 0.3.0, and lacks a file of
   * its media directory: a live one, or an ended one that it mentions. Its listing requires none.
   */
  private boolean lacksUnlistedMedia(Title formTitle, Listing form) {
    if (!FormArchiver.hasFormSuffix(form) || !form.labels().contentKey().isEmpty()) {
      return false;
    }
    String prefix = MediaNames.getMediaPrefix(form.name());
    Map<String, Boolean> isWholeByName = new HashMap<>();
    Set<String> endedNames = new HashSet<>();
    for (Title title : catalog.getTitles()) {
      for (Listing listing : title.getListings()) {
        String name = FileNames.toKey(listing.name());
        if (listing.getPublisherIndex() == form.getPublisherIndex()
            && name.startsWith(prefix)
            && MediaNames.isMediaName(name.substring(prefix.length()))) {
          List<Title> versions =
              listing.isLive() ? List.of(title) : catalog.listSuccessors(listing);
          if (versions.isEmpty()) {
            endedNames.add(name);
          } else {
            isWholeByName.merge(name, copies.isWhole(versions.get(0)), Boolean::logicalOr);
          }
        }
      }
    }
    endedNames.removeAll(isWholeByName.keySet());
    return isWholeByName.containsValue(false)
        || endedNames.stream()
            .anyMatch(name -> mayMention(formTitle, name.substring(prefix.length())));
  }

  /** Searches the text for the end of a {@code jr://} address. An unreadable form may have any. */
  private boolean mayMention(Title form, String mediaName) {
    List<Object> key = List.of(form, mediaName);
    Boolean known = mentions.get(key);
    if (known != null || form.getSizeBytes() > FormArchive.MAX_FORM_BYTES) {
      return !Boolean.FALSE.equals(known);
    }
    ByteWriter content = new ByteWriter();
    for (int chunkIndex = 0; chunkIndex < form.getLayout().getChunkCount(); chunkIndex++) {
      byte[] chunk = reader.readChunk(form, chunkIndex, /* readAgain= */ false);
      if (chunk == null) {
        return true;
      }
      content.writeRaw(chunk);
    }
    String text = FileNames.toKey(readText(content.toByteArray()));
    mentions.put(key, text.contains("/" + mediaName));
    return Objects.requireNonNull(mentions.get(key));
  }

  /** Returns the unescaped text and attribute values of XML, and any other file as it is. */
  private static String readText(byte[] document) {
    StringBuilder text = new StringBuilder();
    try {
      XmlEvents.parseEvents(
          document,
          new DefaultHandler() {
            @Override
            public void startElement(String uri, String name, String tag, Attributes attributes) {
              for (int index = 0; index < attributes.getLength(); index++) {
                text.append('\n').append(attributes.getValue(index));
              }
              text.append('\n');
            }

            @Override
            public void characters(char[] characters, int start, int length) {
              text.append(characters, start, length);
            }
          });
      return text.toString();
    } catch (SAXException e) {
      return new String(document, StandardCharsets.UTF_8);
    }
  }

  private Map<Title, VillageSet> getVillagesByTitle() {
    clearOutdatedResults();
    if (villagesByTitle == null) {
      villagesByTitle = resolveAssignments(ScopeSet.of(List.of(resolvedScope)));
    }
    return villagesByTitle;
  }

  private void clearOutdatedResults() {
    Scope ownScope = catalog.getScopes().getOwnScope();
    if (catalogChangeCount != catalog.getChangeCount() || !ownScope.equals(resolvedScope)) {
      catalogChangeCount = catalog.getChangeCount();
      resolvedScope = ownScope;
      villagesByTitle = null;
      statedVillagesByTitle = null;
    }
  }

  private Map<Title, VillageSet> resolveAssignments(ScopeSet scopes) {
    Map<Title, VillageSet> resolved = new LinkedHashMap<>();
    for (FileId id : catalog.getAssignments().listIds()) {
      Title title = catalog.findTitle(id);
      if (title != null) {
        resolved.put(title, catalog.getAssignments().getVillages(id, scopes));
      }
    }
    new LinkedHashMap<>(resolved)
        .forEach(
            (title, villages) ->
                catalog
                    .listRequiredTitles(title)
                    .forEach(
                        required -> resolved.merge(required, villages, VillageSet::computeUnion)));
    for (Map.Entry<Title, VillageSet> entry : resolved.entrySet()) {
      if (!entry.getKey().isLive()) {
        listLatestVersions(entry.getKey()).stream()
            .map(latest -> resolved.getOrDefault(latest, VillageSet.EMPTY))
            .reduce(VillageSet::computeUnion)
            .ifPresent(entry::setValue);
      }
    }
    return resolved;
  }

  /**
   * Returns the live versions that replace the listings of {@code title}, without their required
   * files.
   */
  private List<Title> listLatestVersions(Title title) {
    return title.getListings().stream()
        .flatMap(listing -> catalog.listSuccessors(listing).stream().limit(1))
        .collect(Collectors.toList());
  }
}
