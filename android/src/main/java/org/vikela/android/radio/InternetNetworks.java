package org.vikela.android.radio;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.os.Build;
import android.os.Handler;
import java.io.Closeable;
import java.net.InetAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.vikela.runtime.uplink.UplinkNetwork;

/**
 * Selects the network for uplinks. That need not be Android's default one, which may be a clinic's
 * Wi-Fi with no Internet. A Wi-Fi counts once Android has validated it. Mobile data counts at once,
 * since a marginal signal may end before the validation does. Thread-safe.
 */
final class InternetNetworks extends ConnectivityManager.NetworkCallback implements Closeable {
  /** Gets each change of the selection, on the handler's thread. */
  interface Listener {
    void setNetwork(@Nullable UplinkNetwork network, boolean billed);
  }

  private record Candidate(Network network, boolean cellular, boolean validated, boolean billed) {}

  private record BoundNetwork(Network network) implements UplinkNetwork {
    @Override
    public InetAddress[] resolveHost(String host) throws UnknownHostException {
      return network.getAllByName(host);
    }

    @Override
    public void bindSocket(Socket socket) {
      NetworkRouter.tryBinding(() -> network.bindSocket(socket));
    }
  }

  private static final Comparator<Candidate> PREFERENCE =
      Comparator.comparing((Candidate candidate) -> !candidate.validated())
          .thenComparing(Candidate::billed);

  private final ConnectivityManager connectivity;
  private final Handler handler;
  private final Listener listener;
  private final Map<Network, Candidate> candidates = new LinkedHashMap<>();

  /** Data Saver, Doze or a firewall keeps this app off these. */
  private final Set<Network> blockedNetworks = new HashSet<>();

  private ConnectivityManager.@Nullable NetworkCallback mobileDataRequest;
  private @Nullable Network selectedNetwork;
  private boolean selectedBilled;
  private boolean closed;

  InternetNetworks(Context context, Handler handler, Listener listener) {
    connectivity = Objects.requireNonNull(context.getSystemService(ConnectivityManager.class));
    this.handler = handler;
    this.listener = listener;
    connectivity.registerNetworkCallback(createInternetRequest().build(), this, handler);
    handler.post(this::updateSelection);
  }

  @Override
  public synchronized void onCapabilitiesChanged(
      Network network, NetworkCapabilities capabilities) {
    boolean cellular = capabilities.hasTransport(NetworkCapabilities.TRANSPORT_CELLULAR);
    boolean validated = capabilities.hasCapability(NetworkCapabilities.NET_CAPABILITY_VALIDATED);
    // Mobile data is suspended, and not lost, when the signal ends. Android 8 does not report it.
    boolean suspended =
        Build.VERSION.SDK_INT >= 28
            && !capabilities.hasCapability(NetworkCapabilities.NET_CAPABILITY_NOT_SUSPENDED);
    if (suspended || !(cellular || validated)) {
      candidates.remove(network);
    } else {
      boolean billed = !capabilities.hasCapability(NetworkCapabilities.NET_CAPABILITY_NOT_METERED);
      candidates.put(network, new Candidate(network, cellular, validated, billed));
    }
    updateSelection();
  }

  /** Android 8 and 9 never call this, so there a blocked dial just fails. */
  @Override
  public synchronized void onBlockedStatusChanged(Network network, boolean blocked) {
    if (blocked) {
      blockedNetworks.add(network);
    } else {
      blockedNetworks.remove(network);
    }
    updateSelection();
  }

  @Override
  public synchronized void onLost(Network network) {
    candidates.remove(network);
    blockedNetworks.remove(network);
    updateSelection();
  }

  @Override
  public synchronized void close() {
    closed = true;
    connectivity.unregisterNetworkCallback(this);
    setMobileDataRequested(false);
  }

  private static NetworkRequest.Builder createInternetRequest() {
    return new NetworkRequest.Builder().addCapability(NetworkCapabilities.NET_CAPABILITY_INTERNET);
  }

  private synchronized void updateSelection() {
    if (closed) {
      return;
    }
    Candidate best =
        candidates.values().stream()
            .filter(candidate -> !blockedNetworks.contains(candidate.network()))
            .min(PREFERENCE)
            .orElse(null);
    setMobileDataRequested(best == null || best.cellular());
    Network network = best == null ? null : best.network();
    boolean billed = best != null && best.billed();
    if (!Objects.equals(network, selectedNetwork) || billed != selectedBilled) {
      selectedNetwork = network;
      selectedBilled = billed;
      listener.setNetwork(network == null ? null : new BoundNetwork(network), billed);
    }
  }

  /**
   * While a Wi-Fi is the default network, an app can use mobile data only if it requests it. The
   * request has no effect while the user has turned mobile data off.
   */
  private void setMobileDataRequested(boolean requested) {
    if (!requested && mobileDataRequest != null) {
      connectivity.unregisterNetworkCallback(mobileDataRequest);
      mobileDataRequest = null;
    } else if (requested && mobileDataRequest == null) {
      ConnectivityManager.NetworkCallback request = new ConnectivityManager.NetworkCallback();
      try {
        connectivity.requestNetwork(
            createInternetRequest()
                .addTransportType(NetworkCapabilities.TRANSPORT_CELLULAR)
                .build(),
            request,
            handler);
        mobileDataRequest = request;
      } catch (SecurityException e) {
        LoggerFactory.getLogger(InternetNetworks.class)
            .warn("Mobile data can be used only as the default network: {}", e.toString());
      }
    }
  }
}
