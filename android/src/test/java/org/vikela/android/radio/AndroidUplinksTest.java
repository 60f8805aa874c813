package org.vikela.android.radio;

import static android.net.NetworkCapabilities.NET_CAPABILITY_NOT_METERED;
import static android.net.NetworkCapabilities.NET_CAPABILITY_NOT_SUSPENDED;
import static android.net.NetworkCapabilities.NET_CAPABILITY_VALIDATED;
import static android.net.NetworkCapabilities.TRANSPORT_CELLULAR;
import static android.net.NetworkCapabilities.TRANSPORT_WIFI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;
import static org.vikela.android.fake.ThreadActivity.HANG_TIMEOUT;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.os.Handler;
import android.os.Looper;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadow.api.Shadow;
import org.robolectric.shadows.ShadowConnectivityManager;
import org.robolectric.shadows.ShadowNetwork;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.runtime.radio.EnergyBudget;
import org.vikela.runtime.uplink.UplinkStream;

@RunWith(RobolectricTestRunner.class)
@Config(
    sdk = {26, 34},
    shadows = {AndroidUplinksTest.Connectivity.class, AndroidUplinksTest.LoopbackNetwork.class})
public class AndroidUplinksTest {
  /** Registers a request like a callback, so that the test can count both. */
  @Implements(ConnectivityManager.class)
  public static class Connectivity extends ShadowConnectivityManager {
    @Implementation
    @Override
    protected void requestNetwork(
        NetworkRequest request, ConnectivityManager.NetworkCallback callback, Handler handler) {
      registerNetworkCallback(request, callback, handler);
    }
  }

  /** Resolves every name to the loopback address. */
  @Implements(Network.class)
  public static class LoopbackNetwork extends ShadowNetwork {
    @Implementation
    protected InetAddress[] getAllByName(String host) {
      return new InetAddress[] {InetAddress.getLoopbackAddress()};
    }
  }

  private final Context context = RuntimeEnvironment.getApplication();
  private final ShadowConnectivityManager connectivity =
      shadowOf(context.getSystemService(ConnectivityManager.class));
  private final BlockingQueue<RadioEvent> events = new LinkedBlockingQueue<>();
  private final Network mobile = ShadowNetwork.newInstance(101);
  private final Network wifi = ShadowNetwork.newInstance(102);
  private AndroidUplinks uplinks;

  @Before
  public void startUplinks() {
    uplinks =
        new AndroidUplinks(
            context,
            new Handler(Looper.getMainLooper()),
            new EnergyBudget(RadioProfile.ANDROID, () -> 0));
    uplinks.startReporting(events::addAll);
    shadowOf(Looper.getMainLooper()).idle();
  }

  @After
  public void closeUplinks() {
    uplinks.close();
    assertThat(connectivity.getNetworkCallbacks()).isEmpty();
  }

  @Test
  public void uplinkUsesMobileDataBesideAnOfflineWifiUntilThatHasTheInternet() throws Exception {
    setCapabilities(wifi, TRANSPORT_WIFI, NET_CAPABILITY_NOT_METERED);
    assertThat(connectivity.getNetworkCallbacks()).as("mobile data is requested").hasSize(2);
    setCapabilities(mobile, TRANSPORT_CELLULAR);
    assertThat(takeEvent()).isEqualTo(new RadioEvent.NetworkChanged(true, true));

    try (ServerSocket hub = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      uplinks.executeCommand(new RadioCommand.OpenUplink("hub.invalid:" + hub.getLocalPort()));
      long linkId = ((RadioEvent.UplinkOpened) takeEvent()).linkId();
      uplinks.executeCommand(
          new RadioCommand.Send(linkId, List.of(new Frame(new byte[] {7}, 0, 0)), false));
      try (Socket socket = hub.accept()) {
        assertThat((byte) socket.getInputStream().read()).isEqualTo(UplinkStream.PROTOCOL_BYTE);
        assertThat(Shadow.<ShadowNetwork>extract(mobile).boundSocketCount()).isEqualTo(1);
        assertThat(Shadow.<ShadowNetwork>extract(wifi).boundSocketCount()).isZero();

        setCapabilities(wifi, TRANSPORT_WIFI, NET_CAPABILITY_NOT_METERED, NET_CAPABILITY_VALIDATED);

        assertThat(List.of(takeEvent(), takeEvent()))
            .containsExactlyInAnyOrder(
                new RadioEvent.NetworkChanged(true, false), new RadioEvent.LinkClosed(linkId));
        assertThat(connectivity.getNetworkCallbacks()).as("the request has ended").hasSize(1);
      }
    }
  }

  @Test
  @Config(sdk = 34)
  public void suspendedOrBlockedMobileDataIsUnavailable() throws Exception {
    RadioEvent available = new RadioEvent.NetworkChanged(true, true);
    RadioEvent unavailable = new RadioEvent.NetworkChanged(false, false);
    setCapabilities(mobile, TRANSPORT_CELLULAR);
    notifyCallbacks(callback -> callback.onBlockedStatusChanged(mobile, true));
    notifyCallbacks(callback -> callback.onBlockedStatusChanged(mobile, false));
    notifyCallbacks(
        callback ->
            callback.onCapabilitiesChanged(
                mobile, new NetworkCapabilities().addTransportType(TRANSPORT_CELLULAR)));

    assertThat(List.of(takeEvent(), takeEvent(), takeEvent(), takeEvent()))
        .containsExactly(available, unavailable, available, unavailable);
    uplinks.executeCommand(new RadioCommand.OpenUplink("hub.invalid:1"));
    assertThat(takeEvent()).isEqualTo(new RadioEvent.UplinkFailed("hub.invalid:1"));
  }

  private void setCapabilities(Network network, int transport, int... added) {
    NetworkCapabilities capabilities = new NetworkCapabilities().addTransportType(transport);
    if (RuntimeEnvironment.getApiLevel() >= 28) {
      capabilities.addCapability(NET_CAPABILITY_NOT_SUSPENDED);
    }
    for (int capability : added) {
      capabilities.addCapability(capability);
    }
    notifyCallbacks(callback -> callback.onCapabilitiesChanged(network, capabilities));
  }

  private void notifyCallbacks(Consumer<ConnectivityManager.NetworkCallback> action) {
    List.copyOf(connectivity.getNetworkCallbacks()).forEach(action);
  }

  private RadioEvent takeEvent() throws InterruptedException {
    RadioEvent event = events.poll(HANG_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(event).isNotNull();
    return event;
  }
}
