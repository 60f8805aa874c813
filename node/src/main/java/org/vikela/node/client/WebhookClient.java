package org.vikela.node.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.hc.client5.http.auth.CredentialsProvider;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.auth.CredentialsProviderBuilder;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClientBuilder;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.http.Json;

/** Posts JSON to a records system, with the credentials and proxy that its user has set. */
public final class WebhookClient implements Closeable {
  public static final String AUTHORIZATION_VARIABLE = "VIKELA_WEBHOOK_AUTHORIZATION";

  private static final String LOOPBACK_HOSTS = "localhost,127.0.0.1,::1";
  private static final ConnectionConfig TIMEOUTS =
      ConnectionConfig.custom()
          .setConnectTimeout(10, TimeUnit.SECONDS)
          .setSocketTimeout(2, TimeUnit.MINUTES)
          .build();

  private final HttpUrl url;
  private final @Nullable String authorization;
  private final CloseableHttpClient client;

  /** Reads {@link #AUTHORIZATION_VARIABLE}, {@code http[s]_proxy} and {@code no_proxy}. */
  public WebhookClient(String urlText, Map<String, String> environment) {
    url = HttpUrl.parse("the webhook's URL", urlText);
    Optional<String> variable = findVariable(environment, AUTHORIZATION_VARIABLE);
    if (variable.isPresent() && url.userInfo() != null) {
      throw new IllegalArgumentException(
          "give credentials in the webhook's URL or in " + AUTHORIZATION_VARIABLE + ", not both");
    }
    authorization = variable.orElse(url.getBasicAuthorization());
    HttpClientBuilder builder =
        HttpClientBuilder.create()
            .useSystemProperties()
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .setConnectionManager(
                PoolingHttpClientConnectionManagerBuilder.create()
                    .useSystemProperties()
                    .setDefaultConnectionConfig(TIMEOUTS)
                    .build());
    findProxy(url.host(), environment)
        .ifPresent(
            proxy ->
                builder
                    .setProxy(proxy.host())
                    .setDefaultCredentialsProvider(createCredentials(proxy)));
    client = builder.build();
  }

  /** Throws an {@link ApiException} unless the answer has a 2xx status. */
  void postJson(JsonNode body, String idempotencyKey) throws IOException {
    HttpPost request = new HttpPost(url.uri());
    request.setHeader("Idempotency-Key", idempotencyKey);
    if (authorization != null) {
      request.setHeader("Authorization", authorization);
    }
    request.setEntity(new ByteArrayEntity(Json.encode(body), ContentType.create(Json.MEDIA_TYPE)));
    HttpResponse response = client.execute(url.host(), request, answer -> answer);
    if (response.getCode() >= HttpStatus.SC_REDIRECTION) {
      throw new ApiException(
          response.getCode(),
          url.host().toHostString() + " answered with HTTP status " + response.getCode(),
          parseRetryAfter(response.getFirstHeader("Retry-After")));
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
  }

  private static Duration parseRetryAfter(@Nullable Header header) {
    String value = header == null ? "" : header.getValue();
    if (value.matches("\\d{1,9}")) {
      return Duration.ofSeconds(Long.parseLong(value));
    }
    Instant date = DateUtils.parseStandardDate(value);
    return date == null ? Duration.ZERO : Duration.between(Instant.now(), date);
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

  private static CredentialsProvider createCredentials(HttpUrl proxy) {
    CredentialsProviderBuilder credentials = CredentialsProviderBuilder.create();
    String userInfo = proxy.userInfo();
    if (userInfo != null) {
      String[] parts = userInfo.split(":", 2);
      credentials.add(proxy.host(), parts[0], parts[1].toCharArray());
    }
    return credentials.build();
  }

  private static Optional<String> findVariable(Map<String, String> environment, String name) {
    return Stream.of(name, name.toUpperCase(Locale.ROOT))
        .map(key -> environment.getOrDefault(key, ""))
        .filter(value -> !value.isEmpty())
        .findFirst();
  }
}
