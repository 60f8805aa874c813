// Draws the village. Coordinates are CSS pixels, so that text keeps its size on a phone.

/** Each village's direction from the map's centre. */
const DIRECTIONS = {
  river: [-1, -1], server: [0.25, -1.4], centre: [1, -1], road: [0, 0], hill: [-1, 1], forest: [1, 1],
};
const DEVICE_STATES = {
  SAVED: "holder", COPIED: "holder", RECEIPT: "receipt", SHOWN: "delivered", CONFIRMED: "delivered",
};
const ROLE_DISTANCE = 66;
const ROLE_MARGIN = 52;
const map = document.getElementById("map");
let markers = [];

function createShape(name, attributes, text = "") {
  const shape = document.createElementNS(map.namespaceURI, name);
  Object.entries(attributes).forEach(([key, value]) => shape.setAttribute(key, value));
  shape.textContent = text;
  return shape;
}

function replaceLayer(id, shapes) {
  map.getElementById(id).replaceChildren(...shapes);
}

/** `roleAngle` is the direction of the role label, clockwise from above. */
function createMarker(device, x, y, roleAngle) {
  const isWorker = device.role === "worker";
  const radius = isWorker ? 14 : 19;
  const link = createShape("a", { href: device.appUrl, target: "_blank", "aria-label": device.id });
  const outwardX = x + ROLE_DISTANCE * Math.sin(roleAngle);
  const fitsOutward = outwardX > ROLE_MARGIN && outwardX < map.clientWidth - ROLE_MARGIN;
  const role = createShape("text", {
    x: Math.max(ROLE_MARGIN, Math.min(fitsOutward ? outwardX : x, map.clientWidth - ROLE_MARGIN)),
    y: y - (radius + 11) * (fitsOutward ? Math.cos(roleAngle) : 1),
  });
  const symbol = device.id.match(/\d+$/)?.[0] ?? (device.role === "hub" ? "⇅" : "✚");
  link.append(
    createShape("circle", { cx: x, cy: y, r: radius }),
    createShape("text", { class: "symbol", x, y }, symbol),
    createShape("text", { class: "name", x, y: y + radius + 11 }, isWorker ? "" : device.id));
  return { x, y, radius, link, role };
}

/** Positions the devices for the map's present size. */
export function layOutDevices(devices) {
  const { width, height } = map.getBoundingClientRect();
  const ringRadius = Math.min(width, height) * 0.15;
  const hamletShapes = [];
  markers = [];
  for (const [village, [directionX, directionY]] of Object.entries(DIRECTIONS)) {
    const x = width / 2 + directionX * (width * 0.42 - ringRadius);
    const y = height / 2 + 6 + directionY * (height / 2 - ringRadius - 34);
    const residents = devices.filter((device) => device.village === village);
    const isHamlet = residents[0]?.role === "worker";
    const distance = residents.length > 1 ? ringRadius : 0;
    // The first worker, whom every courier meets, faces the road.
    const firstAngle = isHamlet ? Math.atan2(-directionX, directionY / 5) : -Math.PI / 2;
    residents.forEach((device, index) => {
      const angle = firstAngle + 2 * Math.PI * index / residents.length;
      const [offsetX, offsetY] = [distance * Math.sin(angle), -distance * Math.cos(angle)];
      markers[devices.indexOf(device)] = createMarker(device, x + offsetX, y + offsetY, isHamlet ? angle : 0);
    });
    if (isHamlet) {
      hamletShapes.push(
        createShape("circle", { cx: x, cy: y, r: ringRadius + 22 }),
        createShape("text", { x, y }, village));
    }
  }
  replaceLayer("hamlets", hamletShapes);
  replaceLayer("devices", markers.map((marker) => marker.link));
  replaceLayer("roles", markers.map((marker) => marker.role));
}

/** Returns an arrow that bends to its left, so that a receipt's does not cover the note's. */
function createHop(step) {
  const [from, to] = [markers[step.peer], markers[step.device]];
  const bendX = (from.x + to.x) / 2 + (to.y - from.y) / 7;
  const bendY = (from.y + to.y) / 2 - (to.x - from.x) / 7;
  const formatEnd = ({ x, y, radius }) => {
    const fraction = (radius + 4) / Math.hypot(bendX - x, bendY - y);
    return `${x + (bendX - x) * fraction} ${y + (bendY - y) * fraction}`;
  };
  return createShape("path", {
    class: `${step.kind === "RECEIPT" ? "receipt" : "note"} ${step.spare ? "spare" : ""}`,
    d: `M${formatEnd(from)}Q${bendX} ${bendY} ${formatEnd(to)}`,
  });
}

function computeDeviceState(steps) {
  return steps.reduce((state, { kind }) =>
    DEVICE_STATES[kind] ?? (kind === "DROPPED" && state === "holder" ? "" : state), "");
}

/** Draws `note` after `pastSteps`, with an arrow for each transfer among `listedSteps`. */
export function renderMap(note, pastSteps, listedSteps, contacts) {
  markers.forEach(({ link, role }, index) => {
    const roleName = { [note.sender]: "sender", [note.destination]: "destination" }[index] ?? "";
    const state = computeDeviceState(pastSteps.filter((step) => step.device === index));
    link.setAttribute("class", `${roleName} ${state}`);
    role.textContent = state === "delivered" ? `${roleName} ✓` : roleName;
  });
  replaceLayer("hops", listedSteps.filter((step) => step.peer >= 0).map(createHop));
  replaceLayer("contacts", contacts.map(({ deviceA, deviceB }) => createShape("line", {
    x1: markers[deviceA].x, y1: markers[deviceA].y, x2: markers[deviceB].x, y2: markers[deviceB].y,
  })));
}
