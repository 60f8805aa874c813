"""Writes cursors-RELEASE.zip for CursorMigrationTest, by running that release's own forwarders.

Usage: python3 capture_cursors.py PATH_TO_VIKELA RELEASE
The archive has the programme with the clinic's data, the cursor files, and posts.json, which lists what the receivers got.
"""
import base64, http.server, json, os, re, shutil, subprocess, sys, tempfile, threading, time, urllib.request

LAUNCHER, RELEASE = os.path.abspath(sys.argv[1]), sys.argv[2]
HAS_ATTACHMENTS = RELEASE != "0.3.0"
ROOT = tempfile.mkdtemp()
ENVIRONMENT = {"PATH": os.environ["PATH"], "HOME": ROOT, "JAVA_HOME": os.environ.get("JAVA_HOME", "")}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
posts, processes = [], []


class Receiver(http.server.BaseHTTPRequestHandler):
    def send_status(self, status):
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_HEAD(self):
        self.send_status(204)

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"])).decode("latin-1")
        status = 201
        if self.path == "/webhook":
            text = base64.b64decode(json.loads(body)["body_base64"]).decode()
            status = {"refused": 422, "refused photo": 413, "interrupted": 401}.get(text, 200)
        posts.append({"path": self.path, "key": self.headers.get("Idempotency-Key", ""), "body": body, "status": status})
        self.send_status(status)

    def log_message(self, *arguments):
        pass


def run_command(*arguments):
    subprocess.run([LAUNCHER, *arguments], cwd=ROOT, env=ENVIRONMENT, stdout=subprocess.DEVNULL)


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not (result := condition()):
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.2)
    return result


def start_node(device_id, *arguments):
    """Returns the node's output once it serves its API."""
    log_path = f"{ROOT}/{device_id}.log"
    options = ["--counter-directory", ROOT + "/counters"] + (["--key-directory", ROOT + "/keys"] if HAS_ATTACHMENTS else [])
    with open(log_path, "w") as log:
        processes.append(subprocess.Popen(
            [LAUNCHER, "node", "-d", "program/devices/" + device_id, "--bind", "127.0.0.1", "--api-port", "0", *options, *arguments],
            cwd=ROOT, env=ENVIRONMENT, stdout=log, stderr=log))
    wait_until(lambda: "#token=" in open(log_path).read())
    return open(log_path).read()


def call_api(device_id, path, body=None):
    url, token = (open(f"{ROOT}/program/devices/{device_id}/api.{name}").read().strip() for name in ("url", "token"))
    data = None if body is None else json.dumps(body).encode()
    return json.load(OPENER.open(urllib.request.Request(url + path, data, {"Authorization": "Bearer " + token})))


def encode_text(text):
    return base64.b64encode(text.encode()).decode()


def send_note(text, photo=None, **fields):
    if photo:
        fields["attachments"] = [{"name": "photo.jpg", "body_base64": encode_text(photo)}]
    return call_api("amina", "/v1/messages", {"destination": "clinic", "body_base64": encode_text(text), **fields})["message_id"]


def create_form(instance_id):
    return f"<data id='referral'><meta><instanceID>uuid:{instance_id}</instanceID></meta></data>"


def submit_form(odk_url, name, content):
    parts = [("xml_submission_file", create_form("split")), ("first.jpg", "first photo"), (name, content)]
    body = "".join(f'--b\r\nContent-Disposition: form-data; name="{key}"\r\n\r\n{value}\r\n' for key, value in parts) + "--b--\r\n"
    OPENER.open(urllib.request.Request(odk_url + "/submission", body.encode(), {"Content-Type": "multipart/form-data; boundary=b"}))


def wait_for_inbox(entry_count, pending_count=0):
    def is_complete():
        entries = call_api("clinic", "/v1/inbox")["entries"]
        return len(entries) == entry_count and sum(entry.get("attachments_pending", 0) for entry in entries) == pending_count
    wait_until(is_complete)


def run_forwarder(name, url):
    run_command("inbox", "-d", "program/devices/clinic", "--cursor", f"program/{name}.cursor", "--" + name, f"{url}/{name}")


def record_history():
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}"
    run_command("program", "init", "program", "amina", "clinic")
    port = os.environ.get("CLINIC_PORT", "21500")
    start_node("clinic", "--port", port)
    output = start_node("amina", "--port", "0", "--peer", "127.0.0.1:" + port, "--odk-destination", "clinic")
    send_note("accepted", "accepted photo" if HAS_ATTACHMENTS else None)
    entry_count = 1
    if HAS_ATTACHMENTS:
        odk_url = re.search(r"http\S+/odk/\w+", output)[0]
        send_note("refused")
        send_note("with a refused photo", "refused photo")
        send_note(create_form("submitted"), content_type="text/xml")
        call_api("amina", f"/v1/messages/{send_note(create_form('retracted'), content_type='text/xml')}/retract", {"reason": "wrong"})
        submit_form(odk_url, "*isIncomplete*", "yes")
        entry_count = 7
        wait_for_inbox(entry_count, pending_count=1)
        run_forwarder("webhook", url)
        run_forwarder("openrosa", url)
        submit_form(odk_url, "late.jpg", "late photo")
    send_note("interrupted")
    send_note(create_form("unsent"), content_type="text/xml")
    wait_for_inbox(entry_count + 2)
    run_forwarder("webhook", url)


try:
    record_history()
finally:
    for process in processes:
        process.terminate()
        process.wait()
for name in ("keys", "counters"):
    if os.path.exists(f"{ROOT}/{name}"):
        shutil.move(f"{ROOT}/{name}", f"{ROOT}/program/{name}")
shutil.rmtree(ROOT + "/program/devices/amina")
if HAS_ATTACHMENTS:
    os.remove(ROOT + "/program/devices/clinic/store/repair.reserve")  # Random bytes, which a start writes again.
with open(ROOT + "/program/posts.json", "w") as posts_file:
    json.dump(posts, posts_file, indent=1)
shutil.make_archive("cursors-" + RELEASE, "zip", ROOT + "/program")
shutil.rmtree(ROOT)
