<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="camera_title">Photo</string>
  <string name="camera_take">Prendre la photo</string>
  <string name="camera_accept">Utiliser la photo</string>
  <string name="camera_failure">La photo n’a pas pu être prise ou enregistrée. Fermez les autres applications qui utilisent l’appareil photo, vérifiez que le stockage n’est pas plein et réessayez.</string>
</resources>
