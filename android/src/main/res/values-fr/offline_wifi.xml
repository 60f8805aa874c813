<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="offline_wifi_title">Wi-Fi du centre de santé</string>
  <string name="offline_wifi_reason">Android cesse de se connecter à un Wi-Fi sans Internet. Indiquez à Vikela le nom et le mot de passe du Wi-Fi de chaque centre de santé, pour que vos messages parviennent à son ordinateur à chaque visite.</string>
  <string name="offline_wifi_warning">Ce téléphone risque de ne pas se reconnecter tout seul au Wi-Fi du centre de santé.</string>
  <string name="offline_wifi_ssid">Nom exact du Wi-Fi</string>
  <string name="offline_wifi_passphrase">Mot de passe, s’il y en a un</string>
  <string name="offline_wifi_save">Enregistrer</string>
  <string name="offline_wifi_invalid">Saisissez un nom de 32 caractères au plus. Un mot de passe compte de 8 à 63 caractères, sans accents.</string>
  <string name="offline_wifi_saved">Enregistré : %1$s. Si Android le demande, autorisez Vikela à suggérer des réseaux. Choisissez ensuite « Supprimer » pour ce Wi-Fi dans les paramètres d’Android. Ne le sélectionnez plus : le téléphone doit s’y connecter tout seul en quelques minutes. Sinon, vérifiez le nom et le mot de passe.</string>
  <string name="offline_wifi_refused">Android a refusé le réseau. Dans ses paramètres, autorisez Vikela sous Applications, Accès spéciaux, Contrôle du Wi-Fi. Enregistrez ensuite de nouveau. S’il refuse encore, demandez au responsable de ce téléphone si le Wi-Fi y est restreint.</string>
  <string name="offline_wifi_settings">Ouvrir les paramètres Wi-Fi</string>
  <string name="offline_wifi_remove">Ce téléphone n’a besoin d’aucun de ces Wi-Fi</string>
  <string name="offline_wifi_confirm">Supprimer le nom et le mot de passe enregistrés pour %1$s ?</string>
  <string name="offline_wifi_unsaved">Pas encore enregistré : %1$s.</string>
  <string name="offline_wifi_redacted">Ce téléphone a utilisé un Wi-Fi sans Internet, dont Android a masqué le nom. S’il n’est pas enregistré ici, enregistrez-le. Pour que Vikela le reconnaisse la prochaine fois, activez la localisation et choisissez « Toujours autoriser » pour la position exacte. Vikela ne lit jamais votre position.</string>
  <string name="offline_wifi_ignore">Aucun centre de santé ne l’utilise : ne plus avertir</string>
  <string name="open_app_settings">Ouvrir les paramètres de Vikela</string>
</resources>
