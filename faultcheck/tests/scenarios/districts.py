from faultcheck.checker import districts, library

from . import check_rule


def set_district(sample, node, district):
    sample.add_poll(node, roster={node: {"district": district}})
    sample.add_poll(node)


def publish_title(sample, district, listing_nodes):
    set_district(sample, "a", district)
    answer = {"sha256": "title", "name": "dosage.pdf"}
    sample.add_call("publish", "a", 201, request={"digest": "title"}, answer=answer)
    for node in listing_nodes:
        sample.add_poll(node, files={"title": answer | {"state": "available"}})


@check_rule(districts.find_foreign_titles, ("lake", "lake"), ("lake", "hills"))
@check_rule(districts.find_foreign_titles, (None, "hills"))
@check_rule(districts.find_foreign_titles, ("lake", None))
@check_rule(districts.find_foreign_titles, ("lake", "lake", "hills"))
def list_title(sample, values):
    for district in values[1:]:
        set_district(sample, "b", district)
    publish_title(sample, values[0], ["b"])


@check_rule(
    districts.find_missing_titles,
    ("lake", "hills"),
    ("lake", "lake"),
    (None, "hills"),
    ("lake", None),
    ("lake", "hills", "lake"),
)
def omit_title(sample, values):
    publish_title(sample, values[0], ["a", "carrier", "m1", "m2"])
    for district in values[1:]:
        set_district(sample, "b", district)


@check_rule(library.find_wrong_cuts, "hills", "lake", None)
def omit_kept_title(sample, district):
    omit_title(sample, ("lake", district))
    sample.add_event("cut", node="a", labels=["dosage.pdf"])
