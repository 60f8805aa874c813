package org.vikela.runtime.api.note;

import java.io.IOException;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.vikela.core.Services;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.platform.StoreFullException;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;

/** Stating what has become of a received note. */
final class StatusHandlers {
  private static final int MAX_ACKNOWLEDGED_PER_COMMIT = 256;

  private StatusHandlers() {}

  static Response setStatus(Request request) throws IOException {
    long index = InboxHandlers.parseIndex(request);
    Fields body = request.parseJsonBody("state", "instructions", "follow_up_date", "replaces");
    StatusRequest status =
        new StatusRequest(
            body.findEnum("state", ReferralState.class)
                .orElseThrow(() -> HttpException.createBadRequest("state is required")),
            body.findText("instructions").orElse("").trim(),
            body.findText("follow_up_date").map(StatusHandlers::parseDay).orElse(null),
            body.findTexts("replaces").orElse(List.of()).stream()
                .map(StatusHandlers::parseStatusId)
                .collect(Collectors.toList()),
            request.findHeader("Idempotency-Key").orElse(null));
    Long expectedMessageId = InboxHandlers.parseExpectedMessageId(request);
    // The app repeats this call unasked, so a full disk must not fail a commit each time.
    DeviceAccess device =
        status.state() == ReferralState.SEEN && status.replacedIds().isEmpty()
            ? request.getDevice().applyBackoff("read mark", 0)
            : request.getDevice();
    return InboxHandlers.createResponse(
        request,
        InboxHandlers.changeEntry(
            device, request, index, inbox -> inbox.setStatus(index, status, expectedMessageId)));
  }

  /** States that a program has the urgent notes that the request's cursor has passed. */
  static void acknowledgeEntries(Request request, LogListing.PositionTest positionTest) {
    long afterIndex = request.parseQuery().findInteger("after", 0).orElse(0L);
    long skippedIndex = request.parseQuery().findInteger("skipped", 0).orElse(0L);
    Function<Services, List<Long>> passedIndexes =
        services ->
            positionTest.hasPosition(services.messages(), afterIndex)
                ? services.messages().getInbox().listPassedIndexes(afterIndex).stream()
                    .filter(index -> index > skippedIndex)
                    .collect(Collectors.toList())
                : List.of();
    StatusRequest handled = new StatusRequest(ReferralState.HANDLED);
    try {
      while (!request.getDevice().query(passedIndexes).isEmpty()) {
        request
            .getDevice()
            .applyBackoff("cursor acknowledgement", 0)
            .run(
                services ->
                    passedIndexes.apply(services).stream()
                        .limit(MAX_ACKNOWLEDGED_PER_COMMIT)
                        .forEach(
                            index ->
                                services.messages().getInbox().setStatus(index, handled, null)));
      }
    } catch (StoreFullException e) {
      // A full disk must not hide the later entries. The next request states these.
    }
  }

  private static long parseDay(String text) {
    try {
      return LocalDate.parse(text).toEpochDay();
    } catch (DateTimeParseException e) {
      throw HttpException.createBadRequest("follow_up_date must be a date such as 2027-03-31");
    }
  }

  private static long parseStatusId(String text) {
    return Optional.ofNullable(MessageIds.parse(text))
        .orElseThrow(
            () -> HttpException.createBadRequest("each of replaces must be 16 hexadecimal digits"));
  }
}
