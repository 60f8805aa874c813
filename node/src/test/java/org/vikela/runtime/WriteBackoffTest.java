package org.vikela.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Device;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.TestNetwork;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.driver.Radio;
import org.vikela.runtime.server.ApiServer;

/** A client repeats a write that does not fit the disk. */
class WriteBackoffTest {
  private volatile boolean isFull;
  private volatile long freeBytes = 1 << 30;
  private volatile long nowMicros;
  private Device device;
  private ApiServer server;
  private String url;

  @BeforeEach
  void startDevice() throws IOException {
    MemoryStore rows = new MemoryStore();
    Object store =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Store.class},
            (proxy, method, arguments) -> {
              if (isFull && method.getName().equals("commit")) {
                throw new StoreFullException("the test's disk is full");
              }
              return method.getName().equals("getFreeBytes")
                  ? Long.valueOf(freeBytes)
                  : method.invoke(rows, arguments);
            });
    Object unusedRadio =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Radio.class},
            (proxy, method, arguments) -> {
              throw new UnsupportedOperationException(method.getName());
            });
    device =
        new Device(
            new TestNetwork(1).getDevice(0).getIdentity(),
            DeviceSettings.DEFAULT,
            new Platform((Store) store, new MemoryCounter(), new Random(1)::nextBytes),
            takeReading());
    device.step(takeReading(), List.of());
    server = ApiServer.start(TestProgram.FREE_PORT);
    DeviceDriver driver =
        new DeviceDriver(device, (Radio) unusedRadio, this::takeReading, dueMicros -> {});
    url = server.addRootDevice("token", driver).url() + "/v1/drafts/new";
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "DELETE"})
  void writeThatIsRepeatedEachSecondRarelyResetsTheLinks(String method) throws Exception {
    assertThat(sendDraft("PUT", 10)).isEqualTo(200);
    isFull = true;
    int resetCount = 0;

    for (int second = 0; second < 60; second++) {
      assertThat(sendDraft(method, 5000 + second)).isEqualTo(507);
      if (device.step(takeReading(), List.of()).commands().stream()
          .anyMatch(RadioCommand.Reset.class::isInstance)) {
        resetCount++;
      }
      nowMicros += Micros.SECOND;
    }

    assertThat(resetCount).isEqualTo(3);
  }

  @Test
  void writeIsAttemptedAtOnceIfSpaceIsFreed() throws Exception {
    failOneWrite();
    freeBytes += 4096;
    assertThat(sendDraft("PUT", 5000)).isEqualTo(200);
  }

  @Test
  void smallerDraftIsAttemptedAtOnce() throws Exception {
    failOneWrite();
    assertThat(sendDraft("PUT", 10)).isEqualTo(200);
    assertThat(sendDraft("PUT", 5000)).isEqualTo(200);
  }

  @Test
  void freedSpaceEndsTheBackoffOfADraftThatHasShrunk() throws Exception {
    failOneWrite();
    freeBytes -= 8192;
    isFull = true;
    assertThat(sendDraft("PUT", 10)).isEqualTo(507);
    isFull = false;

    freeBytes += 4096;

    assertThat(sendDraft("PUT", 10)).isEqualTo(200);
  }

  @Test
  void backoffIsAtMostFiveMinutes() throws Exception {
    for (int count = 0; count < 10; count++) {
      failOneWrite();
      nowMicros += 5 * Micros.MINUTE;
    }
    assertThat(sendDraft("PUT", 5000)).isEqualTo(200);
  }

  private void failOneWrite() throws Exception {
    isFull = true;
    assertThat(sendDraft("PUT", 5000)).isEqualTo(507);
    isFull = false;
  }

  private Reading takeReading() {
    return new Reading(nowMicros, 0, 6_000, Micros.DAY);
  }

  private int sendDraft(String method, int textLength) throws Exception {
    String body = "{\"text\": \"" + "a".repeat(textLength) + "\"}";
    return Reply.sendRequest(
            method, url, HttpRequest.BodyPublishers.ofString(body), "Authorization", "Bearer token")
        .getStatus();
  }
}
