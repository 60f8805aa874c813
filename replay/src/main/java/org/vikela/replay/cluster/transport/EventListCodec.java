package org.vikela.replay.cluster.transport;

import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioEvent.AdvertHeard;
import org.vikela.history.codec.ByteInput;
import org.vikela.history.codec.ByteOutput;
import org.vikela.history.codec.ValueCodec;
import org.vikela.replay.handset.HandsetRequest;

/**
 * Encodes the events of requests in one direction of a connection. A market's batch reports
 * thousands of adverts, nearly all unchanged, so both ends keep the latest one of each address in
 * the same direct-mapped table, and a cached one is encoded as its slot index.
 */
final class EventListCodec {
  /** Every index is a varint of at most 2 bytes. */
  private static final int SLOT_COUNT = 1 << 12;

  /** In place of a slot index: the whole event follows, and is cached if it is an advert. */
  private static final int UNCACHED = -1;

  private static final ValueCodec EVENT_CODEC = ValueCodec.forType(RadioEvent.class);
  private static final Type EVENT_LIST_TYPE =
      Arrays.stream(HandsetRequest.class.getRecordComponents())
          .filter(component -> component.getName().equals("events"))
          .findAny()
          .orElseThrow()
          .getGenericType();

  private final @Nullable AdvertHeard[] slots = new AdvertHeard[SLOT_COUNT];

  private EventListCodec() {}

  /** Returns overrides for {@link ValueCodec#forType}, with an empty table for each direction. */
  static Map<Type, ValueCodec> createOverrides() {
    EventListCodec sender = new EventListCodec();
    return Map.of(
        EVENT_LIST_TYPE,
        new ValueCodec(
            (events, output) -> sender.encodeEvents((List<?>) events, output),
            new EventListCodec()::decodeEvents));
  }

  private void encodeEvents(List<?> events, ByteOutput output) {
    output.writeLong(events.size());
    for (Object event : events) {
      if (event instanceof AdvertHeard advert && !cacheAdvert(advert)) {
        output.writeLong(computeSlot(advert));
      } else {
        output.writeLong(UNCACHED);
        EVENT_CODEC.encoder().accept(event, output);
      }
    }
  }

  private List<RadioEvent> decodeEvents(ByteInput input) {
    int count = input.readCount();
    List<RadioEvent> events = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      int slot = input.readInt();
      RadioEvent event =
          slot == UNCACHED ? (RadioEvent) EVENT_CODEC.decoder().apply(input) : slots[slot];
      if (event == null) {
        throw new IllegalStateException("advert slot " + slot + " is empty");
      }
      if (slot == UNCACHED && event instanceof AdvertHeard advert) {
        cacheAdvert(advert);
      }
      events.add(event);
    }
    return events;
  }

  /** Returns false if the table already had an equal advert. */
  @SuppressWarnings("ReferenceEquality") // All receivers of an advert share one instance.
  private boolean cacheAdvert(AdvertHeard advert) {
    AdvertHeard cached = slots[computeSlot(advert)];
    if (cached == advert) {
      return false;
    }
    slots[computeSlot(advert)] = advert;
    return cached == null
        || cached.address() != advert.address()
        || cached.uplink() != advert.uplink()
        || !Arrays.equals(cached.payload(), advert.payload());
  }

  private static int computeSlot(AdvertHeard advert) {
    return advert.address() & (SLOT_COUNT - 1);
  }
}
