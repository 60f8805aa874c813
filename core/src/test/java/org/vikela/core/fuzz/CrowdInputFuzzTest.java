package org.vikela.core.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.beacon.Field;
import org.vikela.core.crowd.beacon.Interest;
import org.vikela.core.crowd.beacon.InventoryPage;
import org.vikela.core.crowd.beacon.Schedule;
import org.vikela.core.crowd.beacon.SectionBuilder;
import org.vikela.core.crowd.beacon.Status;
import org.vikela.core.crowd.beacon.Term;
import org.vikela.core.crowd.beacon.TitleTags;
import org.vikela.core.discovery.EnergyUse;
import org.vikela.core.file.model.Availability;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.file.transfer.BlockExchange;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.IdIndex;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteWriter;

/** Edits the beacons and bursts of a crowd, which are written here from the documented format. */
class CrowdInputFuzzTest {
  private static final byte[] CONTENT = "a video".repeat(10_000).getBytes(StandardCharsets.UTF_8);

  @FuzzTest
  void survivesEditedBeaconsAndBursts(FuzzedDataProvider data) {
    new CrowdInput(new MessageEdits(data)::editFrame).deliverAndVerify();
  }

  @Test
  void theUneditedInputCompletesTheFileFromOneBlockAndParity() {
    assertThat(new CrowdInput(UnaryOperator.identity()).deliverAndVerify())
        .isEqualTo(FileState.COMPLETE);
  }

  @Test
  void survivesRandomTruncationsAndAlteredBytes() {
    SplittableRandom random = new SplittableRandom(1);
    Set<FileState> states = new HashSet<>();
    for (int attempt = 0; attempt < 80; attempt++) {
      states.add(
          new CrowdInput(frame -> random.nextInt(5) == 0 ? damageFrame(frame, random) : frame)
              .deliverAndVerify());
    }

    assertThat(states).contains(FileState.COMPLETE, FileState.PARTIAL, FileState.AVAILABLE);
  }

  private static byte[] damageFrame(byte[] frame, SplittableRandom random) {
    int offset = random.nextInt(Math.min(frame.length, 100));
    byte[] damaged = Arrays.copyOf(frame, random.nextInt(4) == 0 ? offset + 1 : frame.length);
    damaged[offset] = (byte) random.nextInt();
    return damaged;
  }

  private static final class CrowdInput {
    private static final int PUBLISHER = 1;
    private static final int COORDINATOR = 2;
    private static final int RECEIPT_SENDER = 3;

    private final TestNetwork network = new TestNetwork(4);
    private final TestDevice receiver = network.getDevice(0);
    private final TestDevice publisher = network.getDevice(PUBLISHER);
    private final FileId fileId =
        publisher.call(
            services -> TestApp.publishFile(services, CONTENT, PublishOptions.NO_EXPIRY));
    private final int titleTag = TitleTags.toTag(fileId.word0());
    private final Assignment receipts =
        new Assignment(Assignment.Kind.RECEIPTS, 0, RECEIPT_SENDER, 0, 0);
    private final Assignment segment =
        new Assignment(Assignment.Kind.SEGMENT, 0, PUBLISHER, titleTag, 0);
    private final UnaryOperator<byte[]> editor;

    CrowdInput(UnaryOperator<byte[]> editor) {
      this.editor = editor;
    }

    /**
     * The receiver follows one schedule, then coordinates from the same beacons until it is alone.
     */
    FileState deliverAndVerify() {
      deliverBeacon(PUBLISHER, UnaryOperator.identity());
      network.runSessions(receiver, publisher);
      network.runFor(CrowdHeader.ROUND_MICROS / 2);
      receiver.call(services -> services.files().requestFile(fileId, Micros.DAY));
      long messageId = TestApp.sendNote(receiver, publisher, "never delivered", Priority.URGENT);
      network.runFor(
          Math.floorMod(Micros.SECOND - network.getNowMicros(), CrowdHeader.ROUND_MICROS));
      List.of(PUBLISHER, RECEIPT_SENDER, COORDINATOR)
          .forEach(sender -> deliverBeacon(sender, editor));
      deliverBurst(publisher.read(services -> encodeSegment(services.files().getBlockExchange())));
      deliverBurst(
          List.of(
              receipts
                  .write(new ByteWriter().writeByte(0))
                  .writeInt(IdIndex.getPrefix(messageId))
                  .writeLong(messageId)
                  .writeInt(0)));
      network.runFor(5 * Micros.MINUTE);

      assertThat(receiver.<Boolean>read(services -> services.crowd().findHeader() == null))
          .isTrue();
      assertThat(TestApp.getState(receiver, messageId)).isEqualTo(OutboxState.SAVED);
      FileState state =
          receiver.read(
              services -> Objects.requireNonNull(services.files().findFile(fileId)).state());
      receiver.boot();
      if (state == FileState.COMPLETE) {
        byte[] content =
            receiver.read(
                services ->
                    Objects.requireNonNull(
                        services.files().readContent(fileId, 0, CONTENT.length)));
        assertThat(content).isEqualTo(CONTENT);
      }
      return state;
    }

    private void deliverBeacon(int sender, UnaryOperator<byte[]> sectionEditor) {

      SectionBuilder section = new SectionBuilder();
      long nowMicros = receiver.getMonotonicMicros();
      section.setControl(
          new CrowdHeader(
              new Term(1, COORDINATOR), nowMicros - network.getNowMicros() + Micros.SECOND, 50),
          new Status(4, false, false, false, 0, 500, 1, 0, new int[] {900, 900, 900}));
      section.setSchedule(
          new Schedule(
              0,
              false,
              0,
              true,
              List.of(
                  receipts, segment, new Assignment(Assignment.Kind.SEGMENT, 9, 0, titleTag, 0))));
      section.addEntry(Field.PAGES, 0);
      section.addEntry(Field.REACH, PUBLISHER << Byte.SIZE);
      section.addPage(
          InventoryPage.createPage(
              0,
              Short.toUnsignedInt((short) fileId.word0()),
              1,
              offset -> InventoryPage.encodeAvailability(Availability.HELD)));
      section.addEntry(
          Field.INTERESTS, new Interest(titleTag, EnergyUse.CUSTODY, 5, false, 0, 1, 1).pack());
      byte[] plainBeacon = network.getRadio().getBeacon(network.getDevice(sender));
      ByteWriter beacon = new ByteWriter().writeRaw(plainBeacon, 0, plainBeacon.length - 1);
      beacon.writeBytes(sectionEditor.apply(section.encode()));
      receiver.deliverEvent(
          new RadioEvent.BeaconHeard(sender, beacon.toByteArray(), nowMicros, nowMicros));
    }

    private void deliverBurst(List<ByteWriter> frames) {
      receiver.deliverEvent(
          new RadioEvent.BroadcastReceived(
              PUBLISHER, frames.stream().map(ByteWriter::toByteArray).map(editor).toList()));
    }

    private List<ByteWriter> encodeSegment(BlockExchange blocks) {
      byte[] first = Objects.requireNonNull(blocks.readBlock(fileId.word0(), 0)).bytes();
      byte[] parity =
          Arrays.copyOf(
              Objects.requireNonNull(blocks.readBlock(fileId.word0(), 1)).bytes(), first.length);
      for (int index = 0; index < parity.length; index++) {
        parity[index] ^= first[index];
      }
      return List.of(
          createFrame(1).writeRaw(Objects.requireNonNull(blocks.exportManifest(fileId.word0()))),
          createFrame(2).writeVarint(0).writeRaw(first),
          createFrame(3).writeBytes(new byte[] {0b11}).writeRaw(parity));
    }

    private ByteWriter createFrame(int type) {
      return segment.write(new ByteWriter().writeByte(type));
    }
  }
}
