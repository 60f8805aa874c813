package org.vikela.node.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.By;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class LibraryScreenTest {
  private static final String RECORD_VIDEO =
      """
      const canvas = document.createElement('canvas');
      const context = canvas.getContext('2d');
      const recorder = new MediaRecorder(canvas.captureStream(), {mimeType: 'video/webm'});
      const parts = [];
      setInterval(() => context.fillRect(Math.random() * 300, 0, 9, 99), 20);
      recorder.ondataavailable = ({data}) => data.size && parts.push(data) === 5 && recorder.stop();
      recorder.onstop = async () => arguments[0](
          btoa(String.fromCharCode(...new Uint8Array(await new Blob(parts).arrayBuffer()))));
      recorder.start(100);
      """;

  private static final String HOLD_HEAD_REQUESTS =
      """
      const {open, send} = XMLHttpRequest.prototype;
      XMLHttpRequest.prototype.open = function(method, url) {
        this.isHeld = method === 'HEAD';
        open.call(this, method, url);
      };
      XMLHttpRequest.prototype.send = function(body) {
        if (this.isHeld) {
          window.releaseRequest = () => send.call(this, body);
        } else {
          send.call(this, body);
        }
      };
      window.clickedRow = document.querySelector('#library-list li');
      """;

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  @RegisterExtension final FaultProxy proxy = new FaultProxy();

  @Test
  void videoIsFoundFetchedAndPlayedUntilTheLibraryIsLeft() throws Exception {
    byte[] video = recordVideo();
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("Newborn danger signs", video);
    clinic.publishFile("Malaria dosing chart.pdf", TestNode.createRandomBytes(840_000));
    clinic.publishFile("Preparing ORS.mp4", TestNode.createRandomBytes(6_200_000));
    // With no cache, a device learns the catalog and prefetches nothing.
    TestNode amina = program.startNode("amina", 0, clinic);
    amina.waitForValue("/v1/status", "/storage/title_count", "3");
    amina.stopNode();
    clinic.stopNode();
    amina = program.startNode("amina");
    browser.openApp(amina, "library");
    browser.waitForText("#library-list", "Malaria", "Newborn", "ORS");
    browser.saveScreenshot("library");

    browser.typeText("#library-search", "danger newborn");
    browser.waitForCount("#library-list li", 1);
    browser.waitForText("#library-list button", "Get");
    browser.doubleTapElement("#library-list button");
    browser.waitForText("#library-list", "Waiting for a phone that has it");
    program.startNode("clinic", amina);
    browser.waitForText("#library-list button", "Open");
    browser.clickElement("#library-list button");

    browser.waitForCondition(
        "video", "(window.video = Object.assign(element, {loop: true})).currentTime > 0");
    browser.getDriver().executeScript("return video.play()");
    browser.clickElement("#tab-inbox");
    browser.waitForCondition("body", "video.paused");
  }

  @Test
  void videoOpensAlthoughItsRowChangesWhileItsTypeIsRead() throws Exception {
    byte[] video = recordVideo();
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    amina.waitForState(clinic.publishFile("Newborn danger signs", video), "complete");
    browser.openApp(amina, "library");
    browser.waitForText("#library-list button", "Open");
    browser.getDriver().executeScript(HOLD_HEAD_REQUESTS);

    browser.clickElement("#library-list button");
    browser.waitForCondition("body", "'releaseRequest' in window");
    browser.clickElement("#library-seen");
    browser.waitForCondition("body", "!clickedRow.isConnected");
    browser.getDriver().executeScript("releaseRequest()");

    browser.waitForCount("#library-list video", 1);
  }

  @Test
  void replacedFileIsMarkedAndItsOversizedSuccessorGivesTheReason() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", 10_000, clinic);
    String path = clinic.publishFile("Dosing chart.pdf", new byte[1]);
    amina.waitForState(path, "complete");

    clinic.publishFile("Dosing chart.pdf", new byte[20_000]);
    amina.waitForState(path, "outdated");

    browser.openApp(amina, "library");
    browser.waitForText(
        "#library-list", "Outdated", "Save", "larger than this phone’s library storage of 10 kB");
    browser.saveScreenshot("library-outdated");
  }

  @Test
  void requestThatDoesNotFitGivesTheReasonAndCompletesAfterARemoval() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", 100_000, clinic);
    String path = clinic.publishFile("Lesson 2.pdf", new byte[70_000]);
    amina.callApi("PUT", path + "/request");
    amina.waitForState(path, "complete");

    amina.callApi("PUT", clinic.publishFile("Lesson 10.pdf", new byte[80_000]) + "/request");

    browser.openApp(amina, "library");
    browser.waitForText("#library-list li:last-child", "Lesson 10", "no room for it", "Cancel");
    browser.saveScreenshot("library-full");

    browser.clickElement(".free-space");
    browser.waitForText("#library-summary", "1 title", "70 kB of 100 kB");
    browser.clickElement("#library-list .delete");
    browser.clickElement("#dialog-confirm");

    browser.waitForText("#library-list", "Lesson 10", "On this phone");
    browser.waitForCount("#library-list li", 1);
  }

  @Test
  void importedTitlesAreFilteredByCourseLanguageAndNovelty() throws Exception {
    TestNode clinic = program.startNode("clinic");
    for (int index = 0; index < 60; index++) {
      String course = List.of("Malaria", "Newborn+care", "Nutrition").get(index / 20);
      clinic.callApi(
          "POST",
          "/v1/files?name=%s/Lesson+%d.mp4&course=%s&language=%s"
              .formatted(course, index % 20 + 1, course, index % 2 == 0 ? "English" : "Kiswahili"),
          new byte[1_000 + index]);
    }
    Path file =
        Files.write(
            program.getDirectory().resolve("card"),
            clinic.callApi("GET", "/v1/library/export").getBytes());
    browser.openApp(program.startNode("amina"), "library");

    browser.typeText("#library-import", file.toString());
    browser.waitForText("#import-result", "Imported: 60");
    browser.saveScreenshot("library-import");
    browser.clickElement("#dialog-close");
    browser.waitForText("#main-pane", "60 titles", "New (60)", "30 not shown");
    browser.saveScreenshot("library-courses");

    browser.typeText("#filter-course", "Nutrition");
    browser.typeText("#filter-language", "Kiswahili");
    browser.waitForCount("#library-list li", 10);
    browser.waitForText("#library-list li:first-child", "Lesson 2.mp4", "Nutrition");
    browser.clickElement("#library-seen");
    browser.waitForText("#filter-new", "New (50)");
    browser.clickElement("#library-export");
    browser.waitForText("dialog", "Export 10 titles?");
    browser.clickElement("#dialog-cancel");
    browser.setScreenSize(1280, 720);
    browser.saveScreenshot("library-laptop");
    browser.clickElement("#filter-new");
    browser.waitForCount("#library-list li", 0);
  }

  @Test
  void publishingUnderAnotherPublishersNameWarns() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode other = program.startPublisher("office", clinic);
    other.publishFile("Chart.pdf", new byte[2]);
    browser.openApp(clinic, "library");
    browser.waitForText("#library-list", "Chart");

    browser.typeText(
        "#library-publish",
        Files.write(program.getDirectory().resolve("Chart.pdf"), new byte[1]).toString());

    browser.waitForText("#title-replacement", "office has published a title of that name");
  }

  @Test
  void publisherPublishesAssignsReplacesAndWithdraws() throws Exception {
    TestNode clinic = program.startNode("clinic");
    Path file = Files.write(program.getDirectory().resolve("Chart.pdf"), new byte[1]);
    browser.openApp(clinic, "library");
    browser.waitForText("#library-summary", "0 titles");

    browser.typeText("#library-publish", file.toString());
    browser.typeText("#title-course", "Malaria");
    browser.clickElement(".audience button:nth-child(2)");
    browser.saveScreenshot("library-publish");
    browser.clickElement("#title-publish");
    clinic.waitForValue("/v1/files?course=Malaria", "/files/0/assigned_to/0", "Kisian");

    browser.clickElement(".manage");
    browser.clickElement("#audience-everyone");
    browser.saveScreenshot("library-manage");
    browser.clickElement("#title-save");
    clinic.waitForValue("/v1/files", "/files/0/assigned_to", "everyone");

    browser.reloadPage();
    browser.clickElement(".manage");
    browser.typeText("#title-replace", Files.write(file, new byte[2]).toString());
    browser.clickElement("#title-publish");
    browser.waitForText("#library-list", "2 B", "Malaria", "Assigned");

    browser.clickElement(".manage");
    browser.clickElement("#title-withdraw");
    browser.typeText("#title-reason", "Wrong dose");
    browser.clickElement("#title-confirm-withdrawal");
    browser.waitForCount("#library-list li", 0);
    assertThat(clinic.client().getJson("/v1/files").findValuesAsText("reason"))
        .contains("Wrong dose");
  }

  @Test
  void openMediaStayWhenTheirRowChangesAndRemoveNamesTheCourse() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    String path =
        clinic
            .callApi(
                "POST",
                "/v1/files?name=Malaria/Chart.jpg&course=Malaria",
                Samples.createPhoto(64, 48))
            .getHeader("Location");
    amina.callApi("PUT", path + "/request");
    amina.waitForState(path, "complete");
    browser.openApp(amina, "library");
    browser.clickElement("#library-list button");
    browser.waitForCondition("#library-list img", "(window.media = element).naturalWidth > 0");

    browser.clickElement("#library-seen");

    browser.waitForCount("#library-list .badge", 0);
    assertThat(browser.getDriver().executeScript("return media.isConnected")).isEqualTo(true);
    browser.clickElement("#library-list .delete");
    browser.waitForText("dialog", "Chart.jpg", "Malaria");
  }

  @Test
  void errorOfACancelWhileTheNodeIsDownClearsWhenItStarts() throws Exception {
    TestNode amina = program.startNode("amina");
    amina.callApi("PUT", "/v1/files/" + "a".repeat(64) + "/request");
    browser.openApp(proxy.connectNode(amina), "library");
    browser.waitForText("#library-list button", "Cancel");
    amina.stopNode();
    browser.clickElement("#library-list button");
    browser.waitForText("#toast", "did not answer");
    browser.waitForText("#connection-error", "not answering");
    browser.saveScreenshot("node-down");

    proxy.connectNode(program.startNode("amina"));

    browser.waitForCount("#connection-error[hidden]", 1);
    assertThat(browser.getDriver().findElement(By.id("toast")).isDisplayed()).isFalse();
  }

  private byte[] recordVideo() {
    browser.getDriver().get("about:blank");
    return Base64.getDecoder()
        .decode((String) browser.getDriver().executeAsyncScript(RECORD_VIDEO));
  }
}
