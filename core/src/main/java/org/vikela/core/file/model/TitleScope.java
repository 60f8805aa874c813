package org.vikela.core.file.model;

/** Whose catalog has a listing. */
public enum TitleScope {
  NATION,
  /** A district that the roster gives this device. A hub, or a device in none, has all. */
  DISTRICT,
  /** A district that this device has left, or whose title it has imported. */
  OTHER_DISTRICT
}
