package org.vikela.benchmarks.measure;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFiguresTest {
  @TempDir Path directory;
  private ObjectNode figures;

  @BeforeEach
  void readFigures() throws IOException {
    writeFile("scenario/scenario.toml", "duration_s = 10000", "warmup_s = 100");
    writeFile(
        "scenario/devices.csv",
        "device_id,village,role",
        "a,remote,worker",
        "b,town,clinic",
        "c,hill,worker",
        "d,town,worker");
    writeFile("scenario/contacts.csv", "start_s,end_s,device_a,device_b", "500,530,a,b");
    writeFile(
        "scenario/gatherings.csv",
        "start_s,end_s,device_id,place",
        "5000,6000,b,square",
        "5000,6000,c,square",
        "5000,6000,d,square");
    writeFile(
        "scenario/notes.csv",
        "time_s,sender,destination,size_bytes,priority,ttl_s",
        "50,a,b,1,urgent,1000",
        "200,a,b,1,urgent,1000",
        "300,a,b,1,urgent,1000",
        "300,a,b,1,urgent,100",
        "300,a,b,1,routine,1000",
        "300,b,a,1,urgent,1000");
    writeFile(
        "run/note_results.csv",
        "row_index,delivered_s",
        "0,510",
        "1,510",
        "2,",
        "3,",
        "4,510",
        "5,510");
    writeFile("scenario/files.csv", "time_s,file_id,publisher,size_bytes", "0,video-release,b,1");
    writeFile(
        "scenario/requests.csv",
        "time_s,device_id,file_id,ttl_s",
        "1,c,video-release,9000",
        "1,d,video-release,9000");
    writeFile("run/request_results.csv", "row_index,completed_s", "0,6001", "1,5999");
    writeFile(
        "run/summary.json",
        """
        {"urgent_to_own_village": {
           "hospital": {"note_count": 10, "24h_share": 1, "24h_oracle_share": 1},
           "clinic": {"note_count": 99, "24h_share": 1, "24h_oracle_share": 1}},
         "urgent_to_other_village": {
           "hospital": {"note_count": 100, "24h_share": 0.1, "24h_oracle_share": 0.4},
           "clinic": {"note_count": 40, "24h_share": 0.5, "24h_oracle_share": 0.5},
           "worker": {"note_count": 10, "24h_share": 0, "24h_oracle_share": 0.5}}}
        """);
    figures = RunFigures.readFigures(directory.resolve("scenario"), directory.resolve("run"));
  }

  @Test
  void destinationRatiosWeighEachGroupByItsNotes() {
    assertThat(figures.required("hospital_24h_ratio").asDouble()).isEqualTo(20.0 / 50);
    assertThat(figures.required("other_village_24h_ratio").asDouble()).isEqualTo(20.0 / 25);
  }

  @Test
  void remoteCountsCoverOnlyThatVillagesScoredUrgentNotes() {
    assertThat(figures.required("remote_shown_count").asInt()).isEqualTo(1);
    assertThat(figures.required("remote_oracle_count").asInt()).isEqualTo(2);
  }

  @Test
  void videoCompletedAfterTheMarketIsNotTakenHome() {
    assertThat(figures.required("video_village_share").asDouble()).isEqualTo(0.5);
  }

  private void writeFile(String name, String... lines) throws IOException {
    FileUtils.writeLines(directory.resolve(name).toFile(), List.of(lines));
  }
}
