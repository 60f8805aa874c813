"""Creates ODK forms whose only choice has another label in each version, and their submissions."""

from .markers import MARKER_RUN_BYTES, create_body

INSTANCE = "<data id='referral' version='{version}'><result>1</result><meta>{meta}</meta></data>"
FORM = """<h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
<h:head><h:title>Referral</h:title><model><instance>{instance}</instance></model></h:head>
<h:body><select1 ref="/data/result"><label>Malaria test</label>
<item><label>Label {version}</label><value>1</value></item></select1></h:body></h:html>"""


def create_form(version):
    instance = INSTANCE.format(version=version, meta="<instanceID/>")
    return FORM.format(instance=instance, version=version).encode()


def create_submission(random, version):
    """Starts with a comment that holds the markers of a note's body."""
    markers = create_body(random, MARKER_RUN_BYTES).decode()
    meta = f"<instanceID>uuid:{random.getrandbits(64)}</instanceID>"
    return f"<!--{markers}-->{INSTANCE.format(version=version, meta=meta)}".encode()
