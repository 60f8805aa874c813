<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="state_not_enrolled">Ce téléphone ne fait pas encore partie d’un programme. Demandez une invitation à votre coordinateur.</string>
  <string name="state_starting">Vikela démarre.</string>
  <string name="state_running">Transmet les messages quand d’autres téléphones sont proches.</string>
  <string name="state_key_missing">Android a perdu la clé des messages de ce téléphone : rien n’est envoyé ni reçu. Les messages sont toujours là, et votre coordinateur peut les déverrouiller. Ne désinstallez pas Vikela et n’effacez pas ses données.</string>
  <string name="state_failed">Vikela n’a pas pu démarrer : rien n’est envoyé ni reçu. Libérez de l’espace ou redémarrez le téléphone. Ne désinstallez pas Vikela et n’effacez pas ses données.</string>
  <string name="pin_required">Saisissez d’abord le code PIN.</string>
  <string name="try_again">Réessayer</string>
  <string name="port_warning">Une autre application a pris l’adresse de Vikela. N’envoyez aucun formulaire depuis ODK Collect tant qu’un redémarrage du téléphone n’a pas fait disparaître cet avertissement.</string>
  <string name="webview_missing">Les messages ne peuvent pas s’afficher, car Android System WebView est absent, désactivé ou en cours de mise à jour. Ils circulent toujours. Réessayez dans quelques minutes, ou activez Android System WebView et Chrome dans les paramètres d’Android.</string>
  <string name="proxy_warning">Ce réseau utilise un proxy : ce téléphone ne peut pas afficher les messages en toute sécurité. Ils continuent de circuler. Désactivez les données mobiles ou quittez ce réseau Wi-Fi, puis fermez Vikela dans les applications récentes et rouvrez-le. Mettre à jour Android System WebView et Chrome règle ce problème.</string>

  <string name="channel_status">État</string>
  <string name="channel_notices">Messages urgents, alertes, réponses et références en retard</string>
  <string name="notice_urgent">Message urgent</string>
  <string name="notice_reply">Nouvelle réponse</string>
  <string name="notice_retraction">Message retiré</string>
  <string name="notice_alert">Alerte</string>
  <string name="notice_withdrawal">Retrait : cessez d’utiliser un fichier ou une alerte</string>
  <string name="notice_overdue">Message urgent non confirmé</string>
  <string name="notice_unseen">Un message urgent n’a pas été vu</string>
  <string name="notice_outcome">Nouvelles d’un patient référé</string>
  <string name="notice_follow_up">Un suivi est à faire</string>
  <string name="notice_open">Ouvrez Vikela pour le lire.</string>
  <string name="notice_referred">Référé à %1$s</string>
  <string name="notice_sender">De %1$s</string>
  <string name="notice_destination">Joignez %1$s autrement.</string>

  <string name="setup_title">Autorisations</string>
  <string name="setup_introduction">Vikela transmet les messages entre téléphones proches, même quand celui-ci est dans votre poche. Il n’utilise ni crédit ni données mobiles. Activez chacun de ces réglages.</string>
  <string name="setup_remarks">Vikela demande l’accès à l’appareil photo à sa première utilisation.\n\nCertains téléphones ont leur propre liste d’applications autorisées à démarrer seules, appelée Démarrage automatique ou Gestionnaire du téléphone. Ajoutez-y Vikela.</string>
  <string name="setup_untested">Cette version n’a pas encore été essayée sur un vrai téléphone. Ce n’est pas un service d’urgence.</string>
  <string name="setup_done">Continuer</string>
  <string name="requirement_met">Activé</string>
  <string name="requirement_unmet">Activer</string>
  <string name="radio_permissions_title">Recherche des téléphones proches</string>
  <string name="radio_permissions_reason">Android ne laisse une application chercher d’autres téléphones que si elle a accès à la position exacte. Vikela ne lit et n’enregistre jamais votre position.</string>
  <string name="radio_permissions_warning">Vikela n’est pas autorisé à chercher les téléphones proches.</string>
  <string name="background_location_title">Recherche quand Vikela est fermé</string>
  <string name="background_location_reason">Choisissez « Toujours autoriser », pour que les messages circulent aussi quand vous n’utilisez pas Vikela.</string>
  <string name="background_location_warning">Vikela n’est pas autorisé à chercher quand il est fermé.</string>
  <string name="bluetooth_title">Bluetooth</string>
  <string name="bluetooth_reason">Les téléphones se trouvent et échangent les messages par Bluetooth. Laissez-le activé.</string>
  <string name="bluetooth_warning">Le Bluetooth est désactivé : les messages ne peuvent pas atteindre d’autres téléphones.</string>
  <string name="wifi_title">Wi-Fi</string>
  <string name="wifi_reason">Le Wi-Fi transporte les vidéos entre téléphones et permet de joindre l’ordinateur du centre de santé. Il n’a pas besoin d’Internet. Si Android signale que le Wi-Fi du centre de santé n’a pas d’accès à Internet, touchez ce message, cochez « Ne plus me demander » et choisissez Oui. Sinon, le téléphone ne s’y reconnectera pas tout seul.</string>
  <string name="wifi_warning">Le Wi-Fi est désactivé : les fichiers circulent lentement et les ordinateurs sont injoignables.</string>
  <string name="location_title">Localisation</string>
  <string name="location_reason">Android masque les téléphones proches quand la localisation est désactivée.</string>
  <string name="location_warning">La localisation est désactivée : Android masque les téléphones proches.</string>
  <string name="battery_title">Fonctionnement en arrière-plan</string>
  <string name="battery_reason">Sans cela, Android met Vikela en pause quand l’écran est éteint, et les messages manquent les personnes qui passent. Vikela limite lui-même sa consommation de batterie.</string>
  <string name="battery_warning">L’optimisation de la batterie met Vikela en pause quand l’écran est éteint.</string>
  <string name="background_activity_title">Batterie sans restriction</string>
  <string name="background_activity_reason">Android arrête une application dont l’utilisation de la batterie est restreinte. Dans les paramètres de Vikela, ouvrez Batterie et autorisez l’utilisation en arrière-plan.</string>
  <string name="background_activity_warning">L’utilisation de la batterie par Vikela est restreinte : aucun message ne circule quand il est fermé.</string>
  <string name="notifications_title">Notifications</string>
  <string name="notifications_reason">Vikela vous signale les messages urgents, les réponses et les références en retard. Une notification ne montre jamais le contenu d’un message.</string>
  <string name="notifications_warning">Les notifications sont désactivées : les messages urgents arrivent en silence.</string>

  <string name="camera_denied">Pour prendre une photo, autorisez Vikela à utiliser l’appareil photo dans les paramètres d’Android.</string>
  <string name="no_app">Aucune application de ce téléphone ne peut ouvrir cet élément.</string>
  <string name="save_succeeded">Le fichier est enregistré.</string>
  <string name="copy_failed">Le fichier n’a pas pu être copié. Vérifiez qu’il reste de l’espace.</string>

  <string name="storage_title">Libérer de la place</string>
  <string name="storage_explanation">Les données de Vikela contiennent vos messages, y compris ceux qui n’ont pas quitté ce téléphone. Ne désinstallez pas Vikela et n’effacez pas ses données : ils seraient perdus.\n\nPour libérer de la place, retirez des vidéos et d’autres titres dans la bibliothèque.</string>
  <string name="storage_open_library">Ouvrir la bibliothèque</string>

  <string name="odk_title">ODK Collect</string>
  <string name="odk_step_destination">1. Choisissez qui reçoit vos formulaires</string>
  <string name="odk_search_hint">Tapez un nom ou un village</string>
  <string name="odk_no_destination">Personne n’est encore choisi.</string>
  <string name="odk_destination">Les formulaires vont à %1$s.</string>
  <string name="odk_destination_label">%1$s, %2$s (%3$s)</string>
  <string name="odk_use_id">Absent de la liste ? Utiliser l’identifiant saisi</string>
  <string name="odk_invalid_id">Saisissez l’identifiant donné par votre coordinateur.</string>
  <string name="odk_unknown_label">« %1$s », dès qu’un autre téléphone l’aura fait connaître à celui-ci</string>
  <string name="odk_step_connection">2. Donnez cette adresse à Collect</string>
  <string name="odk_instructions">Dans Collect, ajoutez un projet et choisissez de saisir ses détails manuellement. Collez l’adresse comme URL, sans nom d’utilisateur ni mot de passe.\n\nSi Collect indique qu’il n’y a pas de connexion réseau, rejoignez n’importe quel réseau Wi-Fi ou point d’accès. Internet n’est pas nécessaire.</string>
  <string name="odk_open">Copier l’adresse et ouvrir Collect</string>
  <string name="odk_not_installed">L’adresse est copiée, mais ODK Collect n’est pas installé.</string>

  <string name="recovery_title">Déverrouiller les messages</string>
  <string name="recovery_export_reason">Redémarrez d’abord le téléphone : la clé peut revenir. Sinon, enregistrez cette demande et remettez-la à votre coordinateur. Elle ne contient ni message ni secret.</string>
  <string name="recovery_export">Enregistrer la demande</string>
  <string name="recovery_import_reason">Votre coordinateur lance « vikela recover » et vous remet un fichier dont le nom finit par .key. Ouvrez-le ici, puis supprimez-le.</string>
  <string name="recovery_import">Ouvrir le fichier de clé</string>
  <string name="recovery_failed">Ce fichier n’est pas la clé de ce téléphone. Ouvrez %1$s.</string>
</resources>
