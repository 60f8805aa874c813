<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="outage_title">Interruptions</string>
  <string name="outage_warning">Vikela a été arrêté plus d’une heure, sans transmettre de messages. Touchez pour l’éviter.</string>
  <string name="outage_reason">Certains téléphones arrêtent Vikela pour économiser la batterie, même si Android l’autorise à fonctionner. Aucun message ne part ni n’arrive avant sa reprise.</string>
  <string name="outage_duration">Vikela n’a pas fonctionné pendant environ %1$s.</string>
  <string name="outage_locked">Vikela n’a pas fonctionné pendant environ %1$s après l’allumage du téléphone. Il ne démarre qu’une fois l’écran déverrouillé : déverrouillez-le après chaque redémarrage. Si personne ne surveille ce téléphone, demandez à votre coordinateur s’il faut retirer le verrouillage de l’écran. Si vous l’aviez déverrouillé, suivez les étapes ci-dessous.</string>
  <string name="outage_steps">Dans les paramètres du téléphone, autorisez Vikela à démarrer seul et à utiliser la batterie en arrière-plan. Excluez-le de tout nettoyeur ou économiseur, et ne choisissez pas « Forcer l’arrêt ».</string>
  <string name="outage_steps_transsion">Dans Phone Master, autorisez Vikela sous « Gestion du démarrage automatique ». Dans Battery Lab ou Power Marathon, désactivez la gestion d’énergie des applications, la veille à l’extinction de l’écran et « Power Boost ». Les noms varient selon le modèle.</string>
  <string name="outage_steps_samsung">Dans les paramètres, ouvrez Batterie, puis « Limites utilisation arrière-plan ». Désactivez la mise en veille des applis inutilisées, et retirez Vikela des applications en veille. Ajoutez-le aux « Applications jamais en veille » s’il y est proposé. Les noms varient selon le modèle.</string>
  <string name="outage_done">C’est fait : m’avertir si cela se reproduit</string>
  <string name="outage_unlock">Déverrouillez ce téléphone. Depuis son allumage, aucun message ne peut partir ni arriver.</string>
</resources>
