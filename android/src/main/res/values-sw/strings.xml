<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="state_not_enrolled">Simu hii bado haijajiunga na mpango. Mwombe mratibu wako mwaliko.</string>
  <string name="state_starting">Vikela inaanza.</string>
  <string name="state_running">Inapitisha jumbe simu nyingine zikiwa karibu.</string>
  <string name="state_key_missing">Android imepoteza ufunguo wa jumbe za simu hii, kwa hiyo hakuna kinachotumwa wala kupokelewa. Jumbe bado zipo, na mratibu wako anaweza kuzifungua. Usiondoe Vikela wala kufuta data yake.</string>
  <string name="state_failed">Vikela imeshindwa kuanza, kwa hiyo hakuna kinachotumwa wala kupokelewa. Ongeza nafasi ya hifadhi au uzime na kuwasha simu. Usiondoe Vikela wala kufuta data yake.</string>
  <string name="pin_required">Ingiza PIN kwanza.</string>
  <string name="try_again">Jaribu tena</string>
  <string name="port_warning">Programu nyingine imechukua anwani ya Vikela. Usitume fomu kutoka ODK Collect hadi uzime na kuwasha simu na onyo hili liondoke.</string>
  <string name="webview_missing">Jumbe haziwezi kuonyeshwa kwa sababu Android System WebView haipo, imezimwa au inasasishwa. Bado zinasafiri. Jaribu tena baada ya dakika chache, au washa Android System WebView na Chrome katika mipangilio ya Android.</string>
  <string name="proxy_warning">Mtandao huu unatumia seva mbadala (proxy), kwa hiyo simu hii haiwezi kuonyesha jumbe kwa usalama. Bado zinasafiri. Zima data ya simu au uondoke kwenye Wi-Fi hii, kisha funga Vikela katika programu za hivi karibuni na uifungue tena. Kusasisha Android System WebView na Chrome humaliza tatizo hili.</string>

  <string name="channel_status">Hali</string>
  <string name="channel_notices">Jumbe za haraka, tahadhari, majibu na rufaa zilizochelewa</string>
  <string name="notice_urgent">Ujumbe wa haraka</string>
  <string name="notice_reply">Jibu jipya</string>
  <string name="notice_retraction">Ujumbe umebatilishwa</string>
  <string name="notice_alert">Tahadhari</string>
  <string name="notice_withdrawal">Imeondolewa: acha kutumia faili au tahadhari</string>
  <string name="notice_overdue">Ujumbe wa haraka haujathibitishwa</string>
  <string name="notice_unseen">Ujumbe wa haraka haujaonwa</string>
  <string name="notice_outcome">Habari za mgonjwa uliyempa rufaa</string>
  <string name="notice_follow_up">Ufuatiliaji unasubiri</string>
  <string name="notice_open">Fungua Vikela ili uusome.</string>
  <string name="notice_referred">Rufaa kwa %1$s</string>
  <string name="notice_sender">Kutoka kwa %1$s</string>
  <string name="notice_destination">Wasiliana na %1$s kwa njia nyingine.</string>

  <string name="setup_title">Ruhusa</string>
  <string name="setup_introduction">Vikela hupitisha jumbe kati ya simu zilizo karibu, hata simu hii ikiwa mfukoni mwako. Haitumii salio wala data ya simu. Washa kila kimoja kati ya hivi.</string>
  <string name="setup_remarks">Vikela huomba ruhusa ya kamera unapoitumia mara ya kwanza.\n\nBaadhi ya simu zina orodha yao ya programu zinazoruhusiwa kujiwasha, inayoitwa Auto-start au Phone Manager. Ongeza Vikela humo.</string>
  <string name="setup_untested">Toleo hili bado halijajaribiwa kwenye simu halisi. Si njia ya mawasiliano ya dharura.</string>
  <string name="setup_done">Endelea</string>
  <string name="requirement_met">Imewashwa</string>
  <string name="requirement_unmet">Washa</string>
  <string name="radio_permissions_title">Kutafuta simu zilizo karibu</string>
  <string name="radio_permissions_reason">Android huruhusu programu kutafuta simu nyingine ikiwa tu ina ruhusa ya eneo mahususi. Vikela haisomi wala kurekodi mahali ulipo.</string>
  <string name="radio_permissions_warning">Vikela haina ruhusa ya kutafuta simu zilizo karibu.</string>
  <string name="background_location_title">Kutafuta simu Vikela ikiwa imefungwa</string>
  <string name="background_location_reason">Chagua “Ruhusu kila wakati”, ili jumbe zisafiri hata usipotumia Vikela.</string>
  <string name="background_location_warning">Vikela haina ruhusa ya kutafuta ikiwa imefungwa.</string>
  <string name="bluetooth_title">Bluetooth</string>
  <string name="bluetooth_reason">Simu hutafutana na kupeana jumbe kwa Bluetooth. Usiizime.</string>
  <string name="bluetooth_warning">Bluetooth imezimwa, kwa hiyo jumbe haziwezi kufika kwenye simu nyingine.</string>
  <string name="wifi_title">Wi-Fi</string>
  <string name="wifi_reason">Wi-Fi hubeba video kati ya simu, na hufikia kompyuta ya kliniki. Haihitaji intaneti. Android ikisema kuwa Wi-Fi ya kliniki haina intaneti, gusa ujumbe huo, weka alama kwenye “Usiulize tena” na uchague Ndiyo. La sivyo, simu haitajiunga nayo tena yenyewe.</string>
  <string name="wifi_warning">Wi-Fi imezimwa, kwa hiyo faili zinaenda polepole na kompyuta hazifikiki.</string>
  <string name="location_title">Mahali</string>
  <string name="location_reason">Android huficha simu zilizo karibu kipengele cha Mahali kikiwa kimezimwa.</string>
  <string name="location_warning">Kipengele cha Mahali kimezimwa, kwa hiyo Android inaficha simu zilizo karibu.</string>
  <string name="battery_title">Kufanya kazi chinichini</string>
  <string name="battery_reason">Bila hili, Android husitisha Vikela skrini ikizimwa, na jumbe huwakosa watu wanaopita. Vikela hudhibiti yenyewe matumizi yake ya betri.</string>
  <string name="battery_warning">Uokoaji wa betri husitisha Vikela skrini ikiwa imezimwa.</string>
  <string name="background_activity_title">Matumizi ya betri bila vizuizi</string>
  <string name="background_activity_reason">Android husimamisha programu ambayo matumizi yake ya betri yamezuiwa. Katika mipangilio ya Vikela, fungua Betri na uruhusu matumizi ya chinichini.</string>
  <string name="background_activity_warning">Matumizi ya betri ya Vikela yamezuiwa, kwa hiyo jumbe hazisafiri ikiwa imefungwa.</string>
  <string name="notifications_title">Arifa</string>
  <string name="notifications_reason">Vikela hukujulisha kuhusu jumbe za haraka, majibu na rufaa zilizochelewa. Arifa haionyeshi kamwe yaliyomo kwenye ujumbe.</string>
  <string name="notifications_warning">Arifa zimezimwa, kwa hiyo jumbe za haraka zinafika kimyakimya.</string>

  <string name="camera_denied">Ili upige picha, ruhusu Vikela kutumia kamera katika mipangilio ya Android.</string>
  <string name="no_app">Simu hii haina programu inayoweza kufungua hiki.</string>
  <string name="save_succeeded">Faili imehifadhiwa.</string>
  <string name="copy_failed">Faili haikuweza kunakiliwa. Hakikisha kuna nafasi ya hifadhi.</string>

  <string name="storage_title">Pata nafasi</string>
  <string name="storage_explanation">Data ya Vikela ina jumbe zako, pamoja na zile ambazo hazijatoka kwenye simu hii. Usiondoe Vikela wala kufuta data yake: zitapotea.\n\nIli kupata nafasi, ondoa video na faili nyingine katika maktaba.</string>
  <string name="storage_open_library">Fungua maktaba</string>

  <string name="odk_title">ODK Collect</string>
  <string name="odk_step_destination">1. Chagua atakayepokea fomu zako</string>
  <string name="odk_search_hint">Andika jina au kijiji</string>
  <string name="odk_no_destination">Bado hujachagua mtu.</string>
  <string name="odk_destination">Fomu zinaenda kwa %1$s.</string>
  <string name="odk_destination_label">%1$s, %2$s (%3$s)</string>
  <string name="odk_use_id">Hayupo kwenye orodha? Tumia kitambulisho ulichoandika</string>
  <string name="odk_invalid_id">Andika kitambulisho ulichopewa na mratibu wako.</string>
  <string name="odk_unknown_label">“%1$s”, mara simu hii itakapopata habari zake kutoka simu nyingine</string>
  <string name="odk_step_connection">2. Ipe Collect anwani hii</string>
  <string name="odk_instructions">Katika Collect, ongeza mradi na uchague kuandika maelezo ya mradi mwenyewe (“Manually enter project details”). Bandika anwani kwenye URL, bila jina la mtumiaji wala nenosiri.\n\nCollect ikisema hakuna mtandao, jiunge na Wi-Fi au mtandaopepe wowote. Haihitaji intaneti.</string>
  <string name="odk_open">Nakili anwani na ufungue Collect</string>
  <string name="odk_not_installed">Anwani imenakiliwa, lakini ODK Collect haijasakinishwa.</string>

  <string name="recovery_title">Fungua jumbe</string>
  <string name="recovery_export_reason">Kwanza zima na uwashe simu: huenda ufunguo ukarudi. Usiporudi, hifadhi ombi hili na umpe mratibu wako. Halina ujumbe wala siri yoyote.</string>
  <string name="recovery_export">Hifadhi ombi</string>
  <string name="recovery_import_reason">Mratibu wako ataendesha “vikela recover” na kukupa faili ambayo jina lake linaishia na .key. Ifungue hapa, kisha uifute.</string>
  <string name="recovery_import">Fungua faili ya ufunguo</string>
  <string name="recovery_failed">Faili hiyo si ufunguo wa simu hii. Fungua %1$s.</string>
</resources>
