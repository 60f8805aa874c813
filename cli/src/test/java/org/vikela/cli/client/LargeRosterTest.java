package org.vikela.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.cli.VikelaCommand;

class LargeRosterTest {
  private static final int DEVICE_COUNT = 100_000;
  private static final String DEVICE_JSON =
      """
      {"device_id":"w%d","name":"Worker %<d","village":"Kisian","publisher":false,"revoked":false}""";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusListsEveryDeviceWithA64MegabyteHeap(boolean json) throws Exception {
    String roster =
        IntStream.range(0, DEVICE_COUNT)
            .mapToObj(DEVICE_JSON::formatted)
            .collect(
                Collectors.joining(
                    ",", "{\"version\":100000,\"current\":true,\"devices\":[", "]}"));
    HttpServer device =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    device.createContext(
        "/v1/roster",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(roster.getBytes(UTF_8));
          exchange.close();
        });
    device.start();
    try {
      Process client =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx64m",
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "-cp",
                  System.getProperty("java.class.path"),
                  VikelaCommand.class.getName(),
                  "status",
                  "--roster",
                  "--json=" + json,
                  "--token=secret",
                  "--url=http://127.0.0.1:" + device.getAddress().getPort())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      String output = new String(client.getInputStream().readAllBytes(), UTF_8);

      assertThat(client.waitFor()).isZero();
      if (json) {
        assertThat(output.equals(roster + "\n")).as("the output equals the response").isTrue();
      } else {
        assertThat(
                output
                    .lines()
                    .filter(line -> line.endsWith("Kisian   enrolled"))
                    .distinct()
                    .count())
            .isEqualTo(DEVICE_COUNT);
      }
    } finally {
      device.stop(0);
    }
  }
}
