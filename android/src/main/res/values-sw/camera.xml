<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="camera_title">Picha</string>
  <string name="camera_take">Piga picha</string>
  <string name="camera_accept">Tumia picha</string>
  <string name="camera_failure">Picha haikuweza kupigwa au kuhifadhiwa. Funga programu nyingine zinazotumia kamera, hakikisha hifadhi haijajaa, kisha ujaribu tena.</string>
</resources>
