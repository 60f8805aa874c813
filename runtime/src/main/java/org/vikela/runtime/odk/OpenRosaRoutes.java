package org.vikela.runtime.odk;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.runtime.content.FileContent;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Credentials;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Route;
import org.vikela.runtime.http.Status;
import org.w3c.dom.Element;

/**
 * OpenRosa's form list and submission calls for one device. ODK Collect cannot send a bearer token,
 * so its server URL holds a key that grants these calls only.
 */
public final class OpenRosaRoutes {
  private static final String KEY_SCOPE = "odk";

  /** A request is streamed, so this only keeps clients from splitting a submission. */
  private static final int ACCEPTED_REQUEST_BYTES = 100 << 20;

  private final DeviceAccess device;
  private final Supplier<Optional<String>> destinationSource;
  private final FormCatalog catalog;
  private final EarlyEdits earlyEdits = new EarlyEdits();

  private OpenRosaRoutes(DeviceAccess device, Supplier<Optional<String>> destinationSource) {
    this.device = device;
    this.destinationSource = destinationSource;
    catalog = new FormCatalog(device);
  }

  /**
   * Returns routes that ask {@code destinationSource} for the destination of each submission that
   * names none.
   */
  public static List<Route> createRoutes(
      DeviceAccess device, Supplier<Optional<String>> destinationSource) {
    OpenRosaRoutes routes = new OpenRosaRoutes(device, destinationSource);
    return List.of(
        createRoute("GET", "/formList", routes.createRetryingHandler(routes::listForms)),
        createRoute(
            "GET", "/forms/{sha256}/manifest", routes.createRetryingHandler(routes::getManifest)),
        createRoute("GET", "/files/{sha256}", routes::getFile),
        createRoute("GET", "/submission", request -> Response.fromStatus(Status.NO_CONTENT)),
        createRoute("POST", "/submission", routes::submitForm));
  }

  /** Returns the path of the server URL, relative to the device's URL. */
  public static String getBasePath(Credentials credentials) {
    return "/odk/" + credentials.deriveKey(KEY_SCOPE);
  }

  /** Wraps a {@code handler} that hashes files after it has listed them. */
  private Route.Handler createRetryingHandler(Function<Request, Response> handler) {
    return request -> catalog.retryAfterFileLoss(() -> handler.apply(request));
  }

  private Response listForms(Request request) {
    Fields query = request.parseQuery();
    boolean allVersions = query.getFlag("listAllVersions");
    Element root = Xml.createRoot("http://openrosa.org/xforms/xformsList", "xforms");
    Set<String> listedIds = new HashSet<>();
    List<FormCatalog.Form> forms = catalog.listForms();
    for (FormCatalog.Form form : forms) {
      String formId = form.definition().formId();
      if (query.findText("formID").orElse(formId).equals(formId)
          && (listedIds.add(formId) || allVersions)) {
        Element element = Xml.appendElement(root, "xform");
        Xml.appendText(element, "formID", formId);
        Xml.appendText(element, "name", form.getDisplayName(forms));
        Xml.appendText(element, "version", form.definition().version());
        appendDownload(element, request, form.file());
        if (!form.mediaByName().isEmpty()) {
          Xml.appendText(
              element,
              "manifestUrl",
              getServerUrl(request) + "/forms/" + form.file().info().id() + "/manifest");
        }
      }
    }
    return Xml.createResponse(Status.OK, root);
  }

  private Response getManifest(Request request) {
    FormCatalog.Form form =
        catalog.listForms().stream()
            .filter(candidate -> isRequested(request, candidate.file()))
            .findFirst()
            .orElseThrow(OpenRosaRoutes::createNotFound);
    Element root = Xml.createRoot("http://openrosa.org/xforms/xformsManifest", "manifest");
    form.mediaByName()
        .forEach(
            (name, file) -> {
              Element element = Xml.appendElement(root, "mediaFile");
              if (EntityLists.isCsvName(name) && EntityLists.isEntityList(device, file)) {
                element.setAttribute("type", "entityList");
              }
              Xml.appendText(element, "filename", name);
              appendDownload(element, request, file);
            });
    return Xml.createResponse(Status.OK, root);
  }

  private Response getFile(Request request) throws IOException {
    for (FormCatalog.Form form : catalog.listForms()) {
      if (isRequested(request, form.file())) {
        // An XForm is XHTML, so a browser that opens it must not run its scripts.
        return FileContent.fromFile(device, form.file().info())
            .createResponse(request)
            .setHeader("Content-Type", "text/xml")
            .setHeader("Content-Security-Policy", "sandbox");
      }
      for (NamedFile media : form.mediaByName().values()) {
        if (isRequested(request, media)) {
          return FileContent.fromFile(device, media.info()).createResponse(request);
        }
      }
    }
    throw createNotFound();
  }

  private Response submitForm(Request request) throws IOException {
    String contentType =
        request
            .findHeader("Content-Type")
            .orElseThrow(() -> HttpException.createBadRequest("Content-Type is required"));

    InputStream body =
        request
            .exchange()
            .openBufferedBody(request.estimateHeapBytes(Attachment.MAX_BYTES_PER_NOTE));
    Submission submission =
        Submission.parseParts(
            SubmissionParts.parseMultipart(contentType, body), catalog::mayBeUrgent);
    SubmissionLimits.requireWithinLimits(List.of(), submission.parts().listFiles());
    Optional<String> defaultDestination = destinationSource.get();
    String destination =
        submission
            .findDestination()
            .orElseGet(
                () ->
                    defaultDestination.orElseThrow(
                        () ->
                            new HttpException(
                                Status.SERVICE_UNAVAILABLE,
                                "no ODK destination is set; select one in Vikela's menu")));
    requireKnownDestination(destination);
    // Earlier submissions go first.
    defaultDestination.ifPresent(id -> QueuedSubmissionSender.drainQueue(device, id));
    earlyEdits.requireNotEarly(
        submission.instanceId(),
        device.query(services -> EarlyEdits.findAwaitedId(services, submission)));
    OutboxEntry note = device.call(services -> submission.sendTo(services, destination));
    return createEnvelope(
        Status.CREATED,
        "submit_success",
        device.query(services -> describeOutcome(note, services.messages()))
            + describeWithdrawal(submission.parseRoot()));
  }

  private static String describeOutcome(OutboxEntry note, Messages messages) {
    if (messages.getCorrections().findReplacementId(note.messageId()) != null) {
      return "This form was replaced by its correction. The Vikela outbox shows when that is delivered.";
    } else if (note.isRecalled()) {
      return "NOT SENT: this form was cancelled or retracted in Vikela. To send it, open it in the Vikela outbox.";
    }
    return "Saved on this device for "
        + note.destination().enrolment().name()
        + ". The Vikela outbox shows when it is delivered.";
  }

  private String describeWithdrawal(Element root) {
    Optional<FileInfo.Withdrawal> withdrawal = catalog.findWithdrawal(root);
    String warning;
    if (!withdrawal.isPresent()) {
      withdrawal = catalog.findLatestWithdrawal(root);
      warning = " A later version of this form was WITHDRAWN: stop using this one too.";
    } else if (catalog.hasLiveForm(root)) {
      warning = " One of two forms with this version was WITHDRAWN: get the blank form again.";
    } else {
      warning = " This form was WITHDRAWN: stop using it.";
    }
    return withdrawal
        .map(found -> warning + (found.reason().isEmpty() ? "" : " Reason: " + found.reason()))
        .orElse("");
  }

  /**
   * The answer is a failure, so that the client keeps the form: {@code destination} may be
   * misspelt.
   */
  private void requireKnownDestination(String destination) {
    if (device.query(services -> services.membership().findDestination(destination) == null)) {
      throw new HttpException(
          Status.SERVICE_UNAVAILABLE,
          "NOT SENT: this device has not heard of '"
              + destination
              + "'. Keep the form, and send it again after meeting other devices.");
    }
  }

  private void appendDownload(Element parent, Request request, NamedFile file) {
    Xml.appendText(parent, "hash", catalog.computeHash(file));
    Xml.appendText(parent, "downloadUrl", getServerUrl(request) + "/files/" + file.info().id());
  }

  private static Route createRoute(String method, String path, Route.Handler handler) {
    return new Route(
        method,
        "/odk/{key}" + path,
        request ->
            request.target().credentials().matchesKey(KEY_SCOPE, request.getPathParameter("key")),
        request ->
            runHandler(handler, request)
                .setHeader("X-OpenRosa-Version", "1.0")
                .setHeader(
                    "X-OpenRosa-Accept-Content-Length", Integer.toString(ACCEPTED_REQUEST_BYTES)));
  }

  private static Response runHandler(Route.Handler handler, Request request) throws IOException {
    try {
      return handler.handleRequest(request);
    } catch (RuntimeException e) {
      HttpException refusal = HttpException.fromFailure(e);
      return createEnvelope(refusal.getStatus(), "error", String.valueOf(refusal.getMessage()));
    }
  }

  private static Response createEnvelope(Status status, String nature, String text) {
    Element root = Xml.createRoot("http://openrosa.org/http/response", "OpenRosaResponse");
    Element message = Xml.appendElement(root, "message");
    message.setAttribute("nature", nature);
    message.setTextContent(text);
    return Xml.createResponse(status, root).setHeader("Content-Language", "en");
  }

  private static String getServerUrl(Request request) {
    String host =
        request
            .findHeader("Host")
            .orElseThrow(() -> HttpException.createBadRequest("Host is required"));
    return "http://"
        + host
        + request.target().basePath()
        + getBasePath(request.target().credentials());
  }

  private static boolean isRequested(Request request, NamedFile file) {
    return file.info().id().toHex().equals(request.getPathParameter("sha256"));
  }

  private static HttpException createNotFound() {
    return new HttpException(Status.NOT_FOUND, "no published form has this file");
  }
}
