<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="camera_title">Photo</string>
  <string name="camera_take">Take photo</string>
  <string name="camera_accept">Use photo</string>
  <string name="camera_failure">The photo could not be taken or saved. Close other apps that use the camera, check that storage is not full, and try again.</string>
</resources>
