package org.vikela.replay.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostsFileTest {
  private static final String SECRET = "0123456789#abcdef=";

  @TempDir Path directory;

  @Test
  void fileSavedOnWindowsIsRead() throws IOException {
    HostsFile hosts =
        readText("\uFEFFalpha\r\n# comment\r\n\r\n [::1]:9000 \r\nsecret = " + SECRET + "\r\n");
    assertThat(hosts.machines())
        .containsExactly(
            new HostsFile.Machine("alpha", 7470), new HostsFile.Machine("[::1]", 9000));
    assertThat(hosts.secret()).isEqualTo(SECRET);
    assertThat(hosts.toString()).doesNotContain(SECRET);
  }

  @Test
  void errorsNameTheirCause() {
    assertThatThrownBy(() -> readText("alpha\nbeta:port")).hasMessageContaining("hosts:2");
    assertThatThrownBy(() -> readText("alpha:65535")).hasMessageContaining("port 65536");
    assertThatThrownBy(() -> readText("alpha\nalpha:7471")).hasMessageContaining("earlier line");
    assertThatThrownBy(() -> readText("alpha\nsecret = short")).hasMessageContaining("run secret");
  }

  private HostsFile readText(String text) throws IOException {
    return HostsFile.read(Files.writeString(directory.resolve("hosts"), text), 2, null);
  }
}
