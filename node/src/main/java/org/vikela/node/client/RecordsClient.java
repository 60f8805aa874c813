package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.hc.client5.http.auth.AuthScope;
import org.apache.hc.client5.http.auth.UsernamePasswordCredentials;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.DefaultClientConnectionReuseStrategy;
import org.apache.hc.client5.http.impl.auth.BasicCredentialsProvider;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClientBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.http.Json;

/** Calls a records system, with the credentials and proxy that its user has set. */
public final class RecordsClient implements Closeable {
  private static final String LOOPBACK_HOSTS = "localhost,127.0.0.1,::1";
  private static final ConnectionConfig TIMEOUTS =
      ConnectionConfig.custom()
          .setConnectTimeout(10, TimeUnit.SECONDS)
          .setSocketTimeout(2, TimeUnit.MINUTES)
          .build();

  private final HttpUrl url;
  private final @Nullable String authorization;
  private final CloseableHttpClient client;
  private final BasicCredentialsProvider credentials = new BasicCredentialsProvider();
  private boolean usesDigest;

  /** Reads {@code authorizationVariable}, {@code http[s]_proxy} and {@code no_proxy}. */
  public RecordsClient(
      String urlText, String authorizationVariable, Map<String, String> environment) {
    url = HttpUrl.parse("the server's URL", urlText);
    Optional<String> variable = findVariable(environment, authorizationVariable);
    if (variable.isPresent() && url.userInfo() != null) {
      throw new IllegalArgumentException(
          "give credentials in the server's URL or in " + authorizationVariable + ", not both");
    }
    authorization = variable.orElse(url.getBasicAuthorization());
    HttpClientBuilder builder =
        HttpClientBuilder.create()
            .useSystemProperties()
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableContentCompression()
            // A server that refuses a body unread may close the connection unannounced.
            .setConnectionReuseStrategy(
                (request, response, context) ->
                    response.getCode() < HttpStatus.SC_CLIENT_ERROR
                        && DefaultClientConnectionReuseStrategy.INSTANCE.keepAlive(
                            request, response, context))
            .setDefaultCredentialsProvider(credentials)
            .setConnectionManager(
                new EarlyResponseConnections()
                    .useSystemProperties()
                    .setDefaultConnectionConfig(TIMEOUTS)
                    .build());
    findProxy(url.host(), environment)
        .ifPresent(
            proxy -> {
              builder.setProxy(proxy.host());
              addCredentials(proxy);
            });
    client = builder.build();
  }

  /** Throws an {@link ApiException} unless the answer has a 2xx status. */
  ServerAnswer postJson(JsonNode body, String idempotencyKey) throws IOException {
    HttpPost request = new HttpPost(url.uri());
    request.setHeader("Idempotency-Key", idempotencyKey);
    request.setEntity(new ByteArrayEntity(Json.encode(body), ContentType.create(Json.MEDIA_TYPE)));
    ServerAnswer answer = executeRequest(request);
    answer.requireSuccess();
    return answer;
  }

  URI getUri() {
    return url.uri();
  }

  /**
   * Switches to Digest authentication if the server asks for it when {@code probe} has no
   * credentials. Otherwise Basic credentials are sent unasked, because ODK Central never asks.
   *
   * @return the status of the answer, or 0 if no probe is needed
   */
  int negotiateAuthentication(ClassicHttpRequest probe) throws IOException {
    if (url.userInfo() == null || usesDigest) {
      return 0;
    }
    ServerAnswer answer = sendRequest(probe);
    if (ApiException.isTransientStatus(answer.getStatus())) {
      answer.requireSuccess();
    }
    selectScheme(answer);
    return answer.getStatus();
  }

  private void selectScheme(ServerAnswer answer) {
    usesDigest =
        Stream.of(answer.response().getHeaders("WWW-Authenticate"))
            .anyMatch(challenge -> challenge.getValue().matches("(?i)(.*,\\s*)?Digest\\s.*"));
    if (usesDigest) {
      addCredentials(url);
    }
  }

  /** Repeats {@code request} if the Basic credentials of the URL get a Digest challenge. */
  ServerAnswer executeRequest(ClassicHttpRequest request) throws IOException {
    if (authorization != null && !usesDigest) {
      request.setHeader("Authorization", authorization);
      ServerAnswer answer = sendRequest(request);
      if (url.userInfo() != null && answer.getStatus() == HttpStatus.SC_UNAUTHORIZED) {
        selectScheme(answer);
      }
      if (!usesDigest) {
        return answer;
      }
      request.removeHeaders("Authorization");
    }
    return sendRequest(request);
  }

  private ServerAnswer sendRequest(ClassicHttpRequest request) throws IOException {
    HttpClientContext context = HttpClientContext.create();
    ServerAnswer answer =
        client.execute(
            url.host(),
            request,
            context,
            response -> ServerAnswer.readResponse(url.host(), response));
    // An answer without TLS to an https request is a proxy's refusal of the tunnel.
    if (url.host().getSchemeName().equals("https") && context.getSSLSession() == null) {
      String detail = "the proxy answered CONNECT with HTTP status " + answer.getStatus();
      throw ApiException.isTransientStatus(answer.getStatus())
          ? new ConnectException(detail)
          : new ApiException(HttpStatus.SC_PROXY_AUTHENTICATION_REQUIRED, detail);
    }
    return answer;
  }

  @Override
  public void close() throws IOException {
    client.close();
  }

  static Optional<HttpUrl> findProxy(HttpHost target, Map<String, String> environment) {
    String dottedHost = "." + target.getHostName().toLowerCase(Locale.ROOT);
    String exclusions = findVariable(environment, "no_proxy").orElse(LOOPBACK_HOSTS);
    boolean excluded =
        Stream.of(exclusions.toLowerCase(Locale.ROOT).split("[,\\s]+"))
            .anyMatch(
                domain ->
                    domain.equals("*")
                        || dottedHost.endsWith(domain.replaceFirst("^\\*?\\.?", ".")));
    String name = target.getSchemeName() + "_proxy";
    return findVariable(environment, name)
        .filter(value -> !excluded)
        .map(value -> HttpUrl.parse(name, value.contains("://") ? value : "http://" + value));
  }

  private void addCredentials(HttpUrl server) {
    String userInfo = server.userInfo();
    if (userInfo != null) {
      String[] parts = userInfo.split(":", 2);
      credentials.setCredentials(
          new AuthScope(server.host()),
          new UsernamePasswordCredentials(parts[0], parts[1].toCharArray()));
    }
  }

  private static Optional<String> findVariable(Map<String, String> environment, String name) {
    return Stream.of(name, name.toUpperCase(Locale.ROOT))
        .map(key -> environment.getOrDefault(key, ""))
        .filter(value -> !value.isEmpty())
        .findFirst();
  }
}
