package org.vikela.android.fake;

import android.Manifest;
import android.app.AlarmManager;
import android.app.PendingIntent;
import android.net.ConnectivityManager;
import android.net.DhcpInfo;
import android.net.IpPrefix;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkInfo;
import android.net.NetworkRequest;
import android.net.RouteInfo;
import android.net.wifi.WifiConfiguration;
import android.net.wifi.WifiInfo;
import android.net.wifi.WifiManager;
import android.os.Handler;
import android.os.Looper;
import android.os.PowerManager;
import android.os.SystemClock;
import java.net.DatagramSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadow.api.Shadow;
import org.robolectric.shadows.ShadowNetworkInfo;

/** The other system services that each phone needs for itself. */
@SuppressWarnings("deprecation") // Serves API levels below 29.
public final class SystemShadows {
  private SystemShadows() {}

  private static boolean isStation(FakePhone phone) {
    synchronized (phone.air) {
      return phone.groups.station && phone.groups.group != null;
    }
  }

  @Implements(WifiManager.class)
  public static class Wifi extends FakeProcess.Bound {
    private int enabledNetworkId = -1;

    @Implementation
    protected boolean isWifiEnabled() {
      return getProcess().phone.wifiEnabled;
    }

    @Implementation
    protected WifiManager.MulticastLock createMulticastLock(String tag) {
      WifiManager.MulticastLock lock = Shadow.newInstanceOf(WifiManager.MulticastLock.class);
      getProcess().multicastLocks.add(lock);
      return lock;
    }

    @Implementation
    protected int addNetwork(WifiConfiguration configuration) {
      synchronized (getAir()) {
        int networkId = getGroups().savedNetworks.size();
        getGroups()
            .savedNetworks
            .put(networkId, Map.entry(configuration.SSID, configuration.preSharedKey));
        getAir().checkLimit(networkId == 0, "the previous group's network was not removed");
        return networkId;
      }
    }

    @Implementation
    protected boolean enableNetwork(int networkId, boolean attemptConnect) {
      synchronized (getAir()) {
        getAir()
            .checkLimit(
                !getProcess().phone.onWifiNetwork, "the join ended the user's Wi-Fi connection");
        Map.Entry<String, String> network =
            Objects.requireNonNull(getGroups().savedNetworks.get(networkId));
        enabledNetworkId = networkId;
        return getGroups()
            .joinGroup(removeQuotes(network.getKey()), removeQuotes(network.getValue()), true);
      }
    }

    @Implementation
    protected boolean removeNetwork(int networkId) {
      synchronized (getAir()) {
        if (getGroups().station) {
          getGroups().leaveGroup();
        }
        return getGroups().savedNetworks.remove(networkId) != null;
      }
    }

    @Implementation
    protected List<WifiConfiguration> getConfiguredNetworks() {
      synchronized (getAir()) {
        List<WifiConfiguration> configurations = new ArrayList<>();
        getGroups()
            .savedNetworks
            .forEach(
                (networkId, network) -> {
                  WifiConfiguration configuration = new WifiConfiguration();
                  configuration.networkId = networkId;
                  configuration.SSID = network.getKey();
                  configurations.add(configuration);
                });
        return configurations;
      }
    }

    @Implementation
    protected WifiInfo getConnectionInfo() {
      WifiInfo info = new WifiInfo();
      info.setNetworkId(isStation(getProcess().phone) ? enabledNetworkId : -1);
      return info;
    }

    @Implementation
    protected DhcpInfo getDhcpInfo() {
      DhcpInfo info = new DhcpInfo();
      if (isStation(getProcess().phone)) {
        info.serverAddress =
            Integer.reverseBytes(
                ByteBuffer.wrap(GroupProxy.getOwnerAddress(getProcess().phone).getAddress())
                    .getInt());
      }
      return info;
    }

    private FakeGroups getGroups() {
      getProcess().enforcePermission(Manifest.permission.CHANGE_WIFI_STATE);
      return getProcess().phone.groups;
    }

    private static String removeQuotes(String quoted) {
      return quoted.substring(1, quoted.length() - 1);
    }
  }

  @Implements(WifiManager.MulticastLock.class)
  public static class Multicast {
    private final AtomicInteger holdCount = new AtomicInteger();

    @Implementation
    protected void acquire() {
      holdCount.incrementAndGet();
    }

    @Implementation
    protected void release() {
      if (holdCount.decrementAndGet() < 0) {
        throw new IllegalStateException("the multicast lock is not held");
      }
    }

    @Implementation
    protected boolean isHeld() {
      return holdCount.get() > 0;
    }
  }

  @Implements(ConnectivityManager.class)
  public static class Connectivity extends FakeProcess.Bound {
    @Implementation
    protected void registerNetworkCallback(
        NetworkRequest request, ConnectivityManager.NetworkCallback callback, Handler handler) {
      Network network = getProcess().createBound(Network.class);
      Runnable listener =
          () ->
              handler.post(
                  getProcess().phone.onWifiNetwork
                      ? () -> callback.onAvailable(network)
                      : () -> callback.onLost(network));
      getProcess().networkListeners.put(callback, listener);
      if (getProcess().phone.onWifiNetwork) {
        listener.run();
      }
    }

    /** The phone has no mobile data. */
    @Implementation
    protected void requestNetwork(
        NetworkRequest request, ConnectivityManager.NetworkCallback callback, Handler handler) {
      getProcess().networkListeners.put(callback, () -> {});
    }

    @Implementation
    protected void unregisterNetworkCallback(ConnectivityManager.NetworkCallback callback) {
      getAir()
          .checkLimit(
              getProcess().networkListeners.remove(callback) != null,
              "the network callback is not registered");
    }

    @Implementation
    protected Network[] getAllNetworks() {
      return isStation(getProcess().phone) || getProcess().phone.onWifiNetwork
          ? new Network[] {getProcess().createBound(Network.class)}
          : new Network[0];
    }

    @Implementation
    protected NetworkCapabilities getNetworkCapabilities(Network network) {
      return new NetworkCapabilities().addTransportType(NetworkCapabilities.TRANSPORT_WIFI);
    }

    @Implementation
    protected LinkProperties getLinkProperties(Network network) {
      LinkProperties properties = new LinkProperties();
      IpPrefix defaultPrefix = new IpPrefix(new byte[4], 0);
      for (IpPrefix prefix : List.of(defaultPrefix, getProcess().phone.wifiSubnet)) {
        properties.addRoute(new RouteInfo(prefix, defaultPrefix.getAddress(), null));
      }
      return properties;
    }

    @Implementation
    protected NetworkInfo getNetworkInfo(Network network) {
      return ShadowNetworkInfo.newInstance(
          NetworkInfo.DetailedState.CONNECTED,
          ConnectivityManager.TYPE_WIFI,
          0,
          true,
          NetworkInfo.State.CONNECTED);
    }
  }

  @Implements(Network.class)
  public static class WifiNetwork extends FakeProcess.Bound {
    @Implementation
    protected void bindSocket(Socket socket) {
      getProcess().boundSocketTypes.add(Socket.class);
    }

    @Implementation
    protected void bindSocket(DatagramSocket socket) {
      getProcess().boundSocketTypes.add(DatagramSocket.class);
    }
  }

  @Implements(AlarmManager.class)
  public static class Alarms extends FakeProcess.Bound {
    private static final long MIN_DELAY_MILLIS = 5_000;

    private final Map<Object, Object> alarmsByTarget = new ConcurrentHashMap<>();

    @Implementation
    protected void set(
        int type,
        long dueMillis,
        String tag,
        AlarmManager.OnAlarmListener listener,
        Handler handler) {
      scheduleAlarm(
          listener,
          dueMillis,
          () -> {
            if (type == AlarmManager.ELAPSED_REALTIME_WAKEUP || !getProcess().phone.screenOff) {
              handler.post(listener::onAlarm);
            }
          });
    }

    @Implementation
    protected void setExactAndAllowWhileIdle(int type, long dueMillis, PendingIntent intent) {
      scheduleAlarm(
          intent,
          dueMillis,
          () -> new Handler(Looper.getMainLooper()).post(getProcess().alarmReceiver));
    }

    @Implementation
    protected void cancel(AlarmManager.OnAlarmListener listener) {
      alarmsByTarget.remove(listener);
    }

    @Implementation
    protected void cancel(PendingIntent intent) {
      alarmsByTarget.remove(intent);
    }

    private void scheduleAlarm(Object target, long dueMillis, Runnable delivery) {
      alarmsByTarget.put(target, delivery);
      getAir()
          .scheduleAt(
              Math.max(dueMillis, SystemClock.elapsedRealtime() + MIN_DELAY_MILLIS),
              () -> {
                if (alarmsByTarget.remove(target, delivery) && getProcess().isAlive()) {
                  delivery.run();
                }
              });
    }
  }

  @Implements(PowerManager.class)
  public static class Power extends FakeProcess.Bound {
    @Implementation
    protected PowerManager.WakeLock newWakeLock(int flags, String tag) {
      PowerManager.WakeLock lock = Shadow.newInstanceOf(PowerManager.WakeLock.class);
      getProcess().wakeLocks.add(lock);
      return lock;
    }
  }
}
