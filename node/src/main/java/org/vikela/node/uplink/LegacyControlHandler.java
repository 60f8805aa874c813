package org.vikela.node.uplink;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.lan.LegacyUplinks;

/** Connects the control connection of a site on release 0.5.0 to {@link LegacyUplinks}. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
final class LegacyControlHandler extends SimpleChannelInboundHandler<ByteBuf> {
  /** The connection has no authentication, so this bounds what a flood on it costs. */
  private static final int READ_INTERVAL_MILLIS = 20;

  private final LegacyUplinks uplinks;
  private final ConnectionTable connections;
  private final UplinkCounters counters;
  private LegacyUplinks.@Nullable Site site;

  LegacyControlHandler(
      LegacyUplinks uplinks, ConnectionTable connections, UplinkCounters counters) {
    this.uplinks = uplinks;
    this.connections = connections;
    this.counters = counters;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel channel = context.channel();
    LegacyUplinks.Site added = uplinks.addSite(bytes -> writeBytes(channel, bytes), channel::close);
    site = added;
    if (added == null) {
      channel.close();
    } else {
      connections.removeConnection((SocketChannel) channel);
      channel.closeFuture().addListener(closed -> uplinks.removeSite(added));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    if (site != null) {
      site.readInput(input.nioBuffer());
    }
    context.channel().config().setAutoRead(false);
    context
        .executor()
        .schedule(
            () -> context.channel().config().setAutoRead(true),
            READ_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ProtocolSelector.closeAfterFailure(context.channel(), cause, counters);
  }

  /** A site that has left a full buffer unread is gone. */
  private static void writeBytes(Channel channel, byte[] bytes) {
    if (channel.isWritable()) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
    } else {
      channel.close();
    }
  }
}
