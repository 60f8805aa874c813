package org.vikela.node.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.BackupCipher;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.PrivateKeys;

class InvitationSetTest {
  private static final PrivateKeys KEYS = new PrivateKeys(new byte[32]);
  private static final BackupCipher CIPHER = new BackupCipher(KEYS, KEYS.getPublicKeys());

  @Test
  void copiesThatForkRestoreAndMergeAgreeAndReopenNoCode() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<InvitationSet> history = new ArrayList<>(List.of(InvitationSet.EMPTY));
      Set<String> removedCodes = new HashSet<>();
      for (int step = 0; step < 30; step++) {
        InvitationSet base = selectRecent(history, random);
        InvitationSet next =
            random.nextInt(4) == 0
                ? base.mergeWith(selectRecent(history, random))
                : editSet(base, random, "%04d".formatted(step), removedCodes);
        assertThat(base.mergeWith(next)).as("a restore, seed %d", seed).isEqualTo(next);
        history.add(next);
      }
      InvitationSet expected = history.stream().reduce(InvitationSet::mergeWith).orElseThrow();
      Collections.shuffle(history, random);
      InvitationSet merged = history.stream().reduce(InvitationSet::mergeWith).orElseThrow();

      assertThat(InvitationSet.decrypt(merged.encrypt(CIPHER), CIPHER))
          .as("seed %d", seed)
          .isEqualTo(expected);
      assertThat(merged.listInvitations())
          .as("seed %d", seed)
          .noneMatch(invitation -> removedCodes.contains(invitation.symbols()));
    }
  }

  @Test
  void concurrentChangesOfDifferentFieldsAllApply() {
    InvitationSet base =
        replaceAll(InvitationSet.EMPTY, invite("AAAA", "joy", "Joy", "lab", "ward"));

    InvitationSet renamed = replaceAll(base, invite("AAAA", "joy", "Joy Otieno", "ward"));
    InvitationSet moved = replaceAll(base, invite("AAAA", "joy", "Joy", "lab", "post", "ward"));

    assertThat(renamed.mergeWith(moved).listInvitations())
        .containsExactly(invite("AAAA", "joy", "Joy Otieno", "post", "ward"));
  }

  @Test
  void cancellationAlsoEndsTheCodeThatAnotherLaptopIssued() {
    InvitationSet merged =
        replaceAll(InvitationSet.EMPTY, invite("AAAA", "joy", "Joy"))
            .mergeWith(replaceAll(InvitationSet.EMPTY, invite("BBBB", "joy", "Joy")));
    assertThat(merged.listInvitations()).hasSize(1);

    assertThat(replaceAll(merged).listInvitations()).isEmpty();
  }

  @Test
  void laterOfTwoCodesWithOneSelectorIsExpired() {
    Invitation first = invite("AAAA1", "joy", "Joy");
    Invitation second = invite("AAAA2", "ruth", "Ruth");

    InvitationSet merged =
        replaceAll(InvitationSet.EMPTY, second).mergeWith(replaceAll(InvitationSet.EMPTY, first));

    assertThat(merged.listInvitations()).containsExactly(first, second.markExpired());
  }

  /** Invites, corrects, replaces, uses or cancels one id, and checks that the set shows that. */
  private static InvitationSet editSet(
      InvitationSet base, Random random, String newCode, Set<String> removedCodes) {
    String deviceId = "worker" + random.nextInt(3);
    List<Invitation> edited = new ArrayList<>(base.listInvitations());
    Invitation former =
        edited.stream()
            .filter(invitation -> invitation.enrolment().deviceId().equals(deviceId))
            .findFirst()
            .orElse(null);
    edited.remove(former);
    int action = random.nextInt(6);
    String code = former == null || action <= 1 ? newCode : former.symbols();
    if (former != null && action <= 1) {
      removedCodes.add(former.symbols());
    }
    if (action > 0) {
      String[] facilityIds =
          Stream.of("lab", "ward").filter(id -> random.nextBoolean()).toArray(String[]::new);
      Invitation invitation = invite(code, deviceId, "Name " + random.nextInt(3), facilityIds);
      boolean used = action == 2 || (action > 2 && former != null && former.used());
      edited.add(used ? invitation.markUsed() : invitation);
    }
    InvitationSet next = base.applyEdits(base.listInvitations(), edited);
    assertThat(next.listInvitations()).containsExactlyInAnyOrderElementsOf(edited);
    return next;
  }

  private static InvitationSet selectRecent(List<InvitationSet> history, Random random) {
    return history.get(Math.max(0, history.size() - 1 - random.nextInt(4)));
  }

  private static InvitationSet replaceAll(InvitationSet base, Invitation... invitations) {
    return base.applyEdits(base.listInvitations(), List.of(invitations));
  }

  private static Invitation invite(
      String code, String deviceId, String name, String... facilityIds) {
    return new Invitation(
        code,
        new Enrolment(deviceId, name, "Maseno", false),
        0,
        false,
        Stream.of(facilityIds).map(id -> new Enrolment(id, id, "Maseno", false)).toList(),
        1_000,
        false);
  }
}
