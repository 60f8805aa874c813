package org.vikela.replay.radio;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.function.Consumer;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;

/** Applies devices' commands to their radios. A command past a limit of the radio fails the run. */
final class CommandInterpreter {
  private final Int2ObjectMap<Radio> radios;

  CommandInterpreter(Int2ObjectMap<Radio> radios) {
    this.radios = radios;
  }

  void executeCommand(Radio radio, RadioCommand command) {
    if (command instanceof RadioCommand.Send send) {
      checkFrames(radio, send.frames());
      withOpenLink(radio, send.linkId(), link -> link.sendBatch(send));
      withUplink(radio, send.linkId(), end -> end.sendBatch(send));
    } else if (command instanceof RadioCommand.Close close) {
      withOpenLink(radio, close.linkId(), LinkEnd::closeLink);
      withUplink(radio, close.linkId(), UplinkEnd::closeLink);
    } else if (command instanceof RadioCommand.OpenUplink open) {
      radio.modem.startDial(open.endpoint());
    } else if (command instanceof RadioCommand.TransmitFrame transmit) {
      radio.transceivers.get(transmit.modemIndex()).transmitFrame(transmit.bytes());
    } else if (command instanceof RadioCommand.Connect connect) {
      radio.connector.startDial(connect.address(), radios.get(connect.address()));
    } else if (command instanceof RadioCommand.SetAdvert advert) {
      radio.advertiser.setAdvert(advert);
      radio.updateLoad();
    } else if (command instanceof RadioCommand.SetScan scan) {
      radio.scanner.setMode(scan.mode());
      radio.updateLoad();
    } else if (command instanceof RadioCommand.CreateGroup group) {
      radio.station.createGroup(group.channel());
    } else if (command instanceof RadioCommand.JoinGroup join) {
      withOpenLink(radio, join.linkId(), radio.station::joinGroup);
    } else if (command instanceof RadioCommand.LeaveGroup) {
      radio.station.leaveGroup();
    } else if (command instanceof RadioCommand.Reset) {
      radio.resetRadio();
    } else if (!(command instanceof RadioCommand.AdmitLink)) {
      throw new IllegalStateException("the radio model has no rule for " + command.getClass());
    }
  }

  private static void withOpenLink(Radio radio, long linkId, Consumer<LinkEnd> action) {
    for (LinkEnd link : radio.links) {
      if (link.linkId == linkId && !link.isClosing()) {
        action.accept(link);
        return;
      }
    }
  }

  private static void withUplink(Radio radio, long linkId, Consumer<UplinkEnd> action) {
    UplinkEnd end = radio.modem.findEnd(linkId);
    if (end != null) {
      action.accept(end);
    }
  }

  private static void checkFrames(Radio radio, List<Frame> frames) {
    if (frames.isEmpty()) {
      throw new IllegalStateException("device " + radio.address + " queued a batch of 0 frames");
    }
    for (Frame frame : frames) {
      if (frame.getAirBytes() > Frame.MAX_UNICAST_BYTES) {
        throw new IllegalStateException(
            "device %d queued a frame of %d bytes, over the limit of %d"
                .formatted(radio.address, frame.getAirBytes(), Frame.MAX_UNICAST_BYTES));
      }
    }
  }
}
