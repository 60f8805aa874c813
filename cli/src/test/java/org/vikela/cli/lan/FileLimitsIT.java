package org.vikela.cli.lan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Hashes;
import org.vikela.runtime.store.DataDirectory;
import org.vikela.runtime.store.DurableFiles;

/** Files on a real node with a 64 MB heap. */
class FileLimitsIT {
  private Fleet fleet;
  private NodeProcess node;
  private DataDirectory dataDirectory;

  @BeforeEach
  void startNode() throws Exception {
    fleet = new Fleet(1);
    fleet.startNodes();
    node = fleet.getNodes().get(0);
    dataDirectory = new DataDirectory(fleet.getDirectory().resolve("program/devices/device-0"));
  }

  @AfterEach
  void stopNode() throws IOException {
    fleet.close();
  }

  @Test
  void hundredPausedReadersOfAVideoLeaveRoomForAnother() throws Exception {
    String path = node.publishFile(200_000_000);
    URI url = dataDirectory.readUrl().orElseThrow();
    String request =
        "GET %s/content HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(path, dataDirectory.readToken());
    List<Socket> readers = new ArrayList<>();
    try {
      while (readers.size() < 100) {
        Socket reader = new Socket(url.getHost(), url.getPort());
        readers.add(reader);
        reader.getOutputStream().write(request.getBytes(UTF_8));
        assertThat(reader.getInputStream().readNBytes(12)).asString().endsWith("200");
      }

      MessageDigest digest = Hashes.createSha256();
      node.getClient()
          .downloadTo(
              path + "/content", new DigestOutputStream(OutputStream.nullOutputStream(), digest));

      assertThat(path).endsWith(HexFormat.of().formatHex(digest.digest()));
    } finally {
      for (Socket reader : readers) {
        reader.close();
      }
    }
  }

  /** The largest form that JavaRosa parses on this heap, and the largest of all. */
  @ParameterizedTest
  @ValueSource(ints = {17_000, 68_000})
  void largeFormIsValidatedAndReplaced(int choiceCount) throws Exception {
    String items =
        IntStream.range(10_000, 10_000 + choiceCount)
            .mapToObj("<item><name>%1$d</name><label>Village %1$d</label></item>\n"::formatted)
            .collect(Collectors.joining());
    String form =
        """
        <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
          <h:head><h:title>Villages</h:title><model>
            <instance><data id="villages" version="%d"><meta><instanceID/></meta></data></instance>
            <instance id="list"><root>%s</root></instance>
          </model></h:head><h:body/>
        </h:html>""";

    for (int version = 1; version <= 2; version++) {
      Path file =
          Files.writeString(
              fleet.getDirectory().resolve("form.xml"), form.formatted(version, items));
      JsonNode saved = node.getClient().uploadFile("POST", "/v1/files?name=form.xml", file);
      assertThat(saved.path("state").asText()).isEqualTo("saved");
    }
  }

  @Test
  void requestForAFileWhoseChunksWereDeletedStaysOpen() throws Exception {
    String path = node.publishFile(50_000_000);
    DurableFiles.deleteRecursively(dataDirectory.getStoreDirectory().resolve("chunks"));

    node.requestFile(path);

    JsonNode file = node.getJson(path);
    assertThat(file.path("state").asText()).isEqualTo("requested");
    assertThat(file.path("custody").asBoolean()).isFalse();
    assertThat(file.path("received_bytes").asLong()).isZero();
  }
}
