package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Base64;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.net.URIBuilder;
import org.jspecify.annotations.Nullable;

/** An HTTP or HTTPS URL, apart from its {@code user:password}, which is never printed. */
record HttpUrl(URI uri, HttpHost host, @Nullable String userInfo) {
  /**
   * Throws an {@link IllegalArgumentException} that has {@code name} and no part of {@code text}.
   */
  static HttpUrl parse(String name, String text) {
    String expectation = name + " must have the form http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH]";
    try {
      URIBuilder url = new URIBuilder(text);
      if (url.getHost() == null
          || url.getHost().contains("@")
          || !String.valueOf(url.getScheme()).matches("(?i)https?")) {
        throw new IllegalArgumentException(expectation);
      }
      String userInfo = url.getUserInfo();
      HttpHost host = new HttpHost(url.getScheme(), url.getHost(), url.getPort());
      return new HttpUrl(
          url.setUserInfo(null).build(),
          host,
          userInfo == null || userInfo.contains(":") ? userInfo : userInfo + ":");
    } catch (URISyntaxException unprintable) {
      throw new IllegalArgumentException(expectation + ", with special characters percent-encoded");
    }
  }

  @Nullable String getBasicAuthorization() {
    return userInfo == null
        ? null
        : "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8));
  }

  @Override
  public String toString() {
    return uri.toString();
  }
}
