package org.vikela.core.routing.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What the gateways of this device's village reach. Each device passes that on in its local
 * sessions, so a carrier can dial, or follow a live path to, a gateway that it has never met. Soft
 * state, whose size does not depend on that of the network.
 *
 * <p>A listing is the gateway's index and village, its age in minutes, and a list of {@link
 * Target}s.
 */
public final class GatewayDirectory {
  private static final int MAX_GATEWAY_COUNT = 2;
  private static final int MAX_TARGET_COUNT = 32;

  /** Covers a weekend on which nobody visits the gateway. */
  private static final int MAX_AGE_MINUTES = (int) (4 * Micros.DAY / Micros.MINUTE);

  /** A gateway, and its nearest targets as it stated them at {@code statedMicros}. */
  public static final class Listing {
    private final int deviceIndex;
    private final int villageIndex;
    private final long statedMicros;
    private final List<Target> targets;

    private Listing(int deviceIndex, int villageIndex, long statedMicros, List<Target> targets) {
      this.deviceIndex = deviceIndex;
      this.villageIndex = villageIndex;
      this.statedMicros = statedMicros;
      this.targets = targets;
    }
  }

  private final DeviceClock clock;
  private final Membership membership;
  private final GatewayRoutes routes;
  private final Map<Integer, Listing> listingsByGateway = new TreeMap<>();

  public GatewayDirectory(DeviceClock clock, Membership membership, GatewayRoutes routes) {
    this.clock = clock;
    this.membership = membership;
    this.routes = routes;
  }

  /** Returns whether {@code deviceIndex} is a gateway of this village that reaches another. */
  public boolean isVillageGateway(int deviceIndex) {
    Listing listing = listingsByGateway.get(deviceIndex);
    return listing != null && !listing.targets.isEmpty();
  }

  /** Returns the listings for a local peer: this device's own, if any, and its village's. */
  public List<Listing> listListings() {
    if (listingsByGateway.isEmpty() && !routes.isGateway()) {
      return Collections.emptyList();
    }
    Member self = membership.getSelf();
    listingsByGateway
        .values()
        .removeIf(
            listing ->
                getAgeMinutes(listing) >= MAX_AGE_MINUTES
                    || listing.villageIndex != self.villageIndex());
    List<Listing> listings = new ArrayList<>(listingsByGateway.values());
    if (routes.isGateway()) {
      listings.add(
          new Listing(
              self.index(),
              self.villageIndex(),
              clock.getMonotonicMicros(),
              routes.listRoutes().stream()
                  .limit(MAX_TARGET_COUNT)
                  .map(GatewayRoutes.Route::toTarget)
                  .collect(Collectors.toList())));
    }
    return Collections.unmodifiableList(listings);
  }

  public byte[] encodeListings(List<Listing> listings) {
    ByteWriter writer = new ByteWriter();
    for (Listing listing : listings) {
      writer.writeVarint(listing.deviceIndex).writeVarint(listing.villageIndex);
      writer.writeVarint(getAgeMinutes(listing)).writeVarint(listing.targets.size());
      listing.targets.forEach(target -> target.write(writer));
    }
    return writer.toByteArray();
  }

  /** Reads a peer's listings, and returns the newest of each gateway in them or in {@code own}. */
  public List<Listing> mergeListings(List<Listing> own, ByteReader encoded) {
    Map<Integer, Listing> merged = new TreeMap<>();
    own.forEach(listing -> merged.put(listing.deviceIndex, listing));
    for (int count = 0; count <= MAX_GATEWAY_COUNT && encoded.hasRemaining(); count++) {
      Listing listing = readListing(encoded);
      if (listing.deviceIndex != membership.getSelf().index()) {
        merged.merge(listing.deviceIndex, listing, GatewayDirectory::selectNewer);
        rememberListing(listing);
      }
    }
    return new ArrayList<>(merged.values());
  }

  /**
   * Returns the gateways among {@code listings} that reach a recipient of {@code destination}, or a
   * recipient's village or an uplink, if neither they nor this device are in such a village. A site
   * with an open uplink needs no other, which may well be its own.
   */
  public List<Integer> selectGateways(List<Listing> listings, int destination) {
    if (listings.isEmpty()) {
      return Collections.emptyList();
    }
    Recipients recipients = Recipients.of(membership, destination);
    List<Integer> villages = recipients.villageIndexes();
    List<Integer> gateways = new ArrayList<>();
    for (Listing listing : listings) {
      boolean remote =
          !villages.contains(listing.villageIndex)
              && !villages.contains(membership.getSelf().villageIndex());
      if (!recipients.deviceIndexes().contains(listing.deviceIndex)
          && listing.targets.stream()
              .anyMatch(
                  target ->
                      recipients.deviceIndexes().contains(target.deviceIndex())
                          || (remote
                              && (villages.contains(target.villageIndex())
                                  || (target.deviceIndex() == Target.UPLINK_INDEX
                                      && !routes.hasOpenUplink()))))) {
        gateways.add(listing.deviceIndex);
      }
    }
    return Collections.unmodifiableList(gateways);
  }

  private Listing readListing(ByteReader reader) {
    int deviceIndex = reader.readBounded(Member.MAX_VERSION);
    int villageIndex = reader.readBounded(Member.MAX_VERSION);
    // Ages are rounded up at each hop, so that gossip cannot keep a listing alive.
    long ageMicros = (reader.readBounded(Integer.MAX_VALUE) + 1L) * Micros.MINUTE;
    List<Target> targets = new ArrayList<>();
    for (int count = reader.readBounded(8 * MAX_TARGET_COUNT); count > 0; count--) {
      targets.add(Target.read(reader));
    }
    return new Listing(deviceIndex, villageIndex, clock.getMonotonicMicros() - ageMicros, targets);
  }

  private void rememberListing(Listing listing) {
    if (listing.villageIndex == membership.getSelf().villageIndex()) {
      listingsByGateway.merge(listing.deviceIndex, listing, GatewayDirectory::selectNewer);
      if (listingsByGateway.size() > MAX_GATEWAY_COUNT) {
        listingsByGateway
            .values()
            .remove(
                Collections.min(
                    listingsByGateway.values(),
                    Comparator.comparingLong(known -> known.statedMicros)));
      }
    }
  }

  private static Listing selectNewer(Listing first, Listing second) {
    return second.statedMicros > first.statedMicros ? second : first;
  }

  private long getAgeMinutes(Listing listing) {
    return (clock.getMonotonicMicros() - listing.statedMicros) / Micros.MINUTE;
  }
}
