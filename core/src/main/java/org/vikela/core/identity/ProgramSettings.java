package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * What a programme sets for all its devices. Concurrent changes merge field by field.
 *
 * @param retentionSeconds the age at which a finished note is deleted, or 0 to keep every note
 * @param headquartersIndex the device that collects status reports; see {@link Headquarters}
 * @param hubs the devices that accept uplinks, revoked ones included; see {@link Roster#listHubs}
 * @param dataBudgetMegabytes what a device may use of billed networks in 30 days, unless its user
 *     has set another limit
 */
public record ProgramSettings(
    long retentionSeconds,
    @Nullable Integer headquartersIndex,
    List<Hub> hubs,
    int dataBudgetMegabytes) {
  /** About 4,000 notes of 3 kB, beside the polls of a phone that lives in coverage. */
  public static final int DEFAULT_DATA_BUDGET_MEGABYTES = 20;

  public static final int MAX_DATA_BUDGET_MEGABYTES = 1_000_000;

  public static final ProgramSettings DEFAULT = new ProgramSettings(0);

  /** 100 years, which does not overflow as microseconds. */
  public static final int MAX_RETENTION_DAYS = 36_500;

  private static final long MAX_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(MAX_RETENTION_DAYS);

  private static final int RETENTION_TAG = 1;
  private static final int HEADQUARTERS_TAG = 2;
  private static final int HUB_TAG = 3;
  private static final int DATA_BUDGET_TAG = 4;

  public ProgramSettings {
    if (retentionSeconds < 0 || retentionSeconds > MAX_RETENTION_SECONDS) {
      throw new MalformedDataException(
          "retention_s must be from 0 to " + MAX_RETENTION_SECONDS + ", got " + retentionSeconds);
    }
    if (dataBudgetMegabytes < 0 || dataBudgetMegabytes > MAX_DATA_BUDGET_MEGABYTES) {
      throw new MalformedDataException(
          "the data budget must be from 0 to "
              + MAX_DATA_BUDGET_MEGABYTES
              + " MB, got "
              + dataBudgetMegabytes);
    }
    hubs = Collections.unmodifiableList(new ArrayList<>(hubs));
  }

  /** Creates settings with the default headquarters and no hub. */
  public ProgramSettings(long retentionSeconds) {
    this(retentionSeconds, null, Collections.emptyList(), DEFAULT_DATA_BUDGET_MEGABYTES);
  }

  public ProgramSettings withRetentionSeconds(long newRetentionSeconds) {
    return new ProgramSettings(newRetentionSeconds, headquartersIndex, hubs, dataBudgetMegabytes);
  }

  public ProgramSettings withHeadquartersIndex(int newHeadquartersIndex) {
    return new ProgramSettings(retentionSeconds, newHeadquartersIndex, hubs, dataBudgetMegabytes);
  }

  public ProgramSettings withHubs(List<Hub> newHubs) {
    return new ProgramSettings(retentionSeconds, headquartersIndex, newHubs, dataBudgetMegabytes);
  }

  public ProgramSettings withDataBudgetMegabytes(int megabytes) {
    return new ProgramSettings(retentionSeconds, headquartersIndex, hubs, megabytes);
  }

  /**
   * Of concurrent changes to one field, it takes the one that deletes least, or else the latest.
   */
  static ProgramSettings merge(EntryGraph graph) {
    List<Long> retentions = graph.listValues(entry -> entry.getSettings().retentionSeconds(), 0L);
    Set<Integer> hubIndexes = new LinkedHashSet<>();
    for (RosterEntry head : graph.listHeads()) {
      head.getSettings().hubs().forEach(hub -> hubIndexes.add(hub.deviceIndex()));
    }
    List<Hub> hubs = new ArrayList<>();
    for (int index : hubIndexes) {
      graph.listValues(entry -> entry.getSettings().listHubsAt(index), List.<Hub>of()).stream()
          .filter(stated -> !stated.isEmpty())
          .findFirst()
          .ifPresent(hubs::addAll);
    }
    return new ProgramSettings(
        retentions.contains(0L) ? 0 : Collections.max(retentions),
        graph
            .listValues(
                entry -> Optional.ofNullable(entry.getSettings().headquartersIndex()),
                Optional.<Integer>empty())
            .get(0)
            .orElse(null),
        hubs,
        graph
            .listValues(
                entry -> entry.getSettings().dataBudgetMegabytes(), DEFAULT_DATA_BUDGET_MEGABYTES)
            .get(0));
  }

  private List<Hub> listHubsAt(int deviceIndex) {
    return hubs.stream()
        .filter(hub -> hub.deviceIndex() == deviceIndex)
        .collect(Collectors.toList());
  }

  static ProgramSettings decode(FieldReader fields) {
    return new ProgramSettings(
        fields.getVarint(RETENTION_TAG, 0),
        fields.hasField(HEADQUARTERS_TAG)
            ? fields.getBounded(HEADQUARTERS_TAG, Member.MAX_VERSION)
            : null,
        fields.listFields(HUB_TAG).stream().map(Hub::decode).collect(Collectors.toList()),
        fields.hasField(DATA_BUDGET_TAG)
            ? fields.getBounded(DATA_BUDGET_TAG, MAX_DATA_BUDGET_MEGABYTES)
            : DEFAULT_DATA_BUDGET_MEGABYTES);
  }

  FieldWriter encode() {
    FieldWriter fields = new FieldWriter().writeVarint(RETENTION_TAG, retentionSeconds);
    if (headquartersIndex != null) {
      fields.writeVarint(HEADQUARTERS_TAG, headquartersIndex);
    }
    hubs.forEach(hub -> fields.writeFields(HUB_TAG, hub.encode()));
    if (dataBudgetMegabytes != DEFAULT_DATA_BUDGET_MEGABYTES) {
      fields.writeVarint(DATA_BUDGET_TAG, dataBudgetMegabytes);
    }
    return fields;
  }
}
