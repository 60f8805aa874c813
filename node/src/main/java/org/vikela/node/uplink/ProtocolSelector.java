package org.vikela.node.uplink;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.apache.commons.io.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.runtime.lan.LanRadio;
import org.vikela.runtime.lan.LegacyUplinks;
import org.vikela.runtime.uplink.UplinkStream;

/** Reads a connection's first bytes, and passes it to the handler of its protocol. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
final class ProtocolSelector extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(ProtocolSelector.class);

  private final LanRadio lan;
  private final ConnectionTable connections;
  private final UplinkCounters counters;
  private final Function<SocketChannel, AcceptedUplink> uplinkFactory;
  private final ByteBuffer preamble = ByteBuffer.allocate(LanRadio.PREAMBLE_BYTES);

  ProtocolSelector(
      LanRadio lan,
      ConnectionTable connections,
      UplinkCounters counters,
      Function<SocketChannel, AcceptedUplink> uplinkFactory) {
    this.lan = lan;
    this.connections = connections;
    this.counters = counters;
    this.uplinkFactory = uplinkFactory;
  }

  /** What a peer can cause is logged only for debugging, so that it cannot fill the disk. */
  static void closeAfterFailure(Channel channel, Throwable cause, UplinkCounters counters) {
    if (cause instanceof ProtocolException) {
      counters.malformedCount++;
    }
    if (cause instanceof IOException) {
      LOG.debug("The connection from {} closed: {}", channel.remoteAddress(), cause.toString());
    } else {
      LOG.error("The connection from {} failed", channel.remoteAddress(), cause);
    }
    channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input)
      throws ProtocolException {
    SocketChannel channel = (SocketChannel) context.channel();
    while (input.isReadable()) {
      preamble.put(input.readByte());
      if (preamble.get(0) == UplinkStream.PROTOCOL_BYTE) {
        replaceSelf(context, uplinkFactory.apply(channel), input);
        return;
      } else if (preamble.position() < Integer.BYTES) {
        continue;
      }
      int magic = preamble.getInt(0);
      if (magic == LegacyUplinks.MAGIC) {
        replaceSelf(
            context,
            new LegacyControlHandler(lan.getLegacyUplinks(), connections, counters),
            input);
        return;
      } else if (magic != LanRadio.LINK_MAGIC || (!preamble.hasRemaining() && input.isReadable())) {
        throw new ProtocolException("the connection has an unknown protocol");
      } else if (!preamble.hasRemaining()) {
        passToLanRadio(channel);
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterFailure(context.channel(), cause, counters);
  }

  private void replaceSelf(ChannelHandlerContext context, ChannelHandler next, ByteBuf rest) {
    context.pipeline().replace(this, null, next);
    if (rest.isReadable()) {
      context.pipeline().fireChannelRead(rest.retain());
    }
  }

  /** The caller sends nothing more until it is answered, so no byte stays behind. */
  private void passToLanRadio(SocketChannel channel) {
    connections.removeConnection(channel);
    channel.config().setAutoRead(false);
    java.nio.channels.SocketChannel socket =
        (java.nio.channels.SocketChannel) ((AbstractNioChannel.NioUnsafe) channel.unsafe()).ch();
    channel
        .deregister()
        .addListener(
            deregistered -> {
              try {
                socket.configureBlocking(true);
                lan.acceptLink(socket.socket(), preamble.array());
              } catch (IOException e) {
                IOUtils.closeQuietly(socket);
              }
            });
  }
}
