package org.vikela.core.discovery;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.platform.RadioEvent;

/** An enrolled device during one contact. */
public final class Neighbor {
  private final int memberIndex;
  private Member member;

  // The latest advert is unpacked, because each indirection is a cache miss for every advert heard.
  private byte @Nullable [] payload;
  private int address;
  private long crowdHints;
  private byte invitationCount;
  private long heardMicros = Long.MIN_VALUE;
  private long firstSeenMicros = Long.MAX_VALUE;
  private long seenMicros;
  private long seenReceiveMicros;
  private boolean behindUplink;
  private boolean inSession;
  private boolean hadSession;

  private boolean present = true;

  Neighbor(Member member) {
    this.member = member;
    memberIndex = member.index();
  }

  public Member getMember() {
    return member;
  }

  /** Returns the roster index, without the cache miss of {@link #getMember}. */
  public int getMemberIndex() {
    return memberIndex;
  }

  /** Returns false for a device that is known only from the sessions that it opened. */
  public boolean isHeard() {
    return payload != null;
  }

  /** Returns the address of the latest advert. Requires {@link #isHeard}. */
  public int getAddress() {
    return address;
  }

  /** Returns the monotonic time of the latest advert, or {@code Long.MIN_VALUE}. */
  public long getHeardMicros() {
    return heardMicros;
  }

  /** Returns the monotonic time of the contact's first advert or session. */
  public long getFirstSeenMicros() {
    return firstSeenMicros;
  }

  public long getLastSeenMicros() {
    return seenMicros;
  }

  /** Returns what the neighbor passed to {@link Advertiser#setCrowdHints}. */
  public long getCrowdHints() {
    return crowdHints;
  }

  public byte getInvitationCount() {
    return invitationCount;
  }

  /** Returns whether the latest advert came over an uplink. */
  public boolean isBehindUplink() {
    return behindUplink;
  }

  public boolean isInSession() {
    return inSession;
  }

  public boolean hasHadSession() {
    return hadSession;
  }

  /** Returns false once the contact has ended. The next contact has a new instance. */
  public boolean isPresent() {
    return present;
  }

  void setMember(Member edited) {
    member = edited;
  }

  boolean hasPayload(byte[] heardPayload) {
    return Arrays.equals(payload, heardPayload);
  }

  void setAdvert(RadioEvent.AdvertHeard heard, AdvertHints heardHints) {
    payload = heard.payload();
    address = heard.address();
    crowdHints = heardHints.crowdHints();
    invitationCount = heardHints.invitationCount();
  }

  void recordAdvert(long nowMicros, boolean uplink) {
    behindUplink = uplink;
    heardMicros = nowMicros;
  }

  void setInSession(boolean inSession) {
    this.inSession = inSession;
    hadSession |= inSession;
  }

  /** Records evidence of presence, on the monotonic clock and the scanner's receive clock. */
  void recordSighting(long nowMicros, long receiveMicros) {
    firstSeenMicros = Math.min(firstSeenMicros, nowMicros);
    seenMicros = nowMicros;
    seenReceiveMicros = receiveMicros;
  }

  boolean isSeenSince(long startMicros) {
    return inSession || seenMicros >= startMicros;
  }

  long getSeenReceiveMicros() {
    return seenReceiveMicros;
  }

  void endContact() {
    present = false;
  }
}
